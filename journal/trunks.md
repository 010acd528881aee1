# Trunks between host daemons

## Problem

A hop to another machine used the node's own TCP connection, after a second wake-up for the write. With eight hosts on the same cores it cost
817 µs against 590, and five more TCP segments. On 24 machines the kernel took 46% of the busy time.

## Choices

The rejected options were judged on paper, not built.

| question | chosen | rejected |
| --- | --- | --- |
| When peers use a trunk | They always start on TCP, and move when their stream opens. An empty last message on TCP, and the first credit as its answer, keep the order. Co-hosted peers use the same steps | Deciding in the handshake makes a session wait for a dial, needs a timeout and a fallback rule, and leaves the sessions that fell back on TCP after the trunk has returned |
| Who may send to a node | A stream opens only if both nodes have asked their daemons for it, each naming the other's secret address and the other daemon's key. An unmatched request leaves no state | Delivering to any known session id, as among co-hosted nodes, lets a remote daemon keep sending to a former peer |
| A daemon's identity | A key for each process, which the peers' handshake vouches for | A stored key needs a file and gains nothing: a restart ends every stream anyway |
| Which address is dialled | The one that the peer gives, at 100 dials a second, with a backoff for each host. It is drawn from the waiting streams, so one liar cannot block an honest host | Only the IP address of the peer's connection: that fails for containers and proxies, and a peer can already make a node dial any address |
| Simultaneous dials | The lower id adopts the first connection and refuses later ones | Replacing the older one, as peers do, would end hundreds of sessions |
| Who writes | The shard, directly after its commit. A tokio runtime reads, and finishes a blocked write | One paced thread for all I/O would merge the shards' writes, but add up to 8 ms to each of a payment's dozen messages |
| Where bytes wait without credit | In the sending node, as on TCP. Both daemons only check the credit | In the daemon, whose memory all nodes share |
| A silent host | After 1 s its peers stop new HTLCs and ping. The trunk ends only after 5 s, or 2.5 s without a TCP acknowledgement | Ending it after 1 s turns one starved daemon into 13,000 handshakes |
| Frames for closed streams | Dropped. A trunk that no node uses is read at 160 KiB/s, and closed after 3 s | An exact allowance for them: two colluding nodes could have used it to end an honest trunk, and other frames cost as much |

A message that waited for credit can be one that the switch already treats as sent. A later fulfill or ping must not overtake it,
so a `Fence` follows such messages.

## Measurements

`generate mission --nodes 2000 --seed 72 --warmup-ms 2000 --baseline-ms 2000 --attack-ms 6000 --recovery-ms 0 --slow-jam-ticks 120`, with `--host-daemon` on one
32-core EPYC machine. The hosts are launchers on loopback addresses. Three alternating runs at `6a051bfc`, on a contended host, before the launchers batched their invoices:

| hosts | CPU per hop, µs | honest success under attack | TCP segments of the whole run for each hop |
| --- | --- | --- | --- |
| 1 | 588, 636, 649 | 99.9% | 3.1, 4.0, 4.0 |
| 8, without trunks | 862, 872, 849 | 83, 67, 80% | 9.3, 10.7, 9.7 |
| 8, with trunks | 667, 731, 660 | 99.3, 90.3, 99.9% | 5.5, 6.3, 5.5 |

Three more runs, with [deferred settles](hosted-path.md), cost 583, 643 and 595 µs on one host, and 727, 736 and 731 on eight.

At `b510e7bc`, with seed 73 and batched invoices, one and eight hosts alternated on a quiet machine. The one-host runs are of its parent, which differs only in the journal.

| hosts | CPU per hop, µs | TCP segments for each hop under attack | wake-ups | p99, ms |
| --- | --- | --- | --- | --- |
| 1 | 577, 595, 578 | 1.28, 1.29, 1.29 | 3.4 to 3.5 | 126, 131, 119 |
| 8 | 662, 664, 662 | 2.07, 2.11, 2.05 | 4.6 to 4.7 | 183, 276, 188 |

Eight hosts cost 1.15, 1.12 and 1.15 times what one does. That includes eight launchers, daemons and relays. Each launcher also takes the whole machine for its
own, so 130 nodes got workers, against one. These shares were not measured apart.

One daemon with 1,000 mock hosts and 13,000 streams opened all of them in 10.2 s, which is the dial rate. Idle, it then used 13% of a core,
1,026 descriptors and 10 MB.

## Faults

`generate mission --nodes 100 --faults 120`, with all six kinds, ran twice on four hosts. Every daemon was killed or paused each 9 s. Every
1 to 3 s, `ss -K` also cut one daemon's inbound trunks, or that daemon was paused for 1.3 s. Both audits were clean, through 40 and 36 lost trunk ends, and 93% of
the honest payments settled. `experiment random-faults --host-daemon --host-fault-interval-ms 7000` was clean too. Its recovery times, with a
p99 of 2 to 3 s on an overloaded machine, equal those of `c55bb2d` in simultaneous runs.

The fuzz target `host_trunk` ran 3.2 million inputs in four minutes without a failure.

## Wrong guesses

- That the trunks sent the extra TCP segments of the first eight-host runs, 2 to 3.7 for each hop. Counted by socket, a trunk sends at most one for each
  cycle, and the excess fell to 0.8 once the launchers batched their invoices and the count left out the start.
- That a handshake semaphore, as the ledger has, would protect the heartbeats. A handshake does not yield while it computes, so on one thread
  the permit is always free. Inbound handshakes have a rate instead.

## Left

- Each shard writes by itself, so 24 hosts with two shards each send up to 11,500 segments a second, about one for each hop.
- A trunk is one TCP flow, so a lost packet delays all of its streams. The global target needs 0.7 MB/s on each, which by Mathis's formula is about
  the limit of loss-based congestion control at 260 ms and 0.01% loss. No trunk has run on a real long link.
- The stream's 14 MB/s is arithmetic too.
