# One asynchronous commit path

## The problem

The driver blocked on each write. A saturated hub therefore used 3.4 to 3.5 of its six cores, and a standby or a host daemon
could not be added, because each needs several commits in flight. The simulator had a driver of its own, so it could not find
a bug in the order of writes and outputs.

## The design

The switch's outbox is the commit queue. An output carries the sequence of the record that it awaits. The caller has three
calls and no rule to remember: commit, report a durable sequence, poll.

Two rules had relied on the blocking write without saying so.

- A link's committed proof advanced at the encoding. A peer could then acknowledge an update that a crash would lose. The link
  now keeps each proof with its sequence, and validates acknowledgements against the durable one.
- A fulfill is relayed before any write, and it also acknowledges its add. Each incoming HTLC now has the sequence of the record
  that stores it, and a fulfill that is ready earlier waits like any other message.

Options for the write:

| option | verdict |
| --- | --- |
| A WAL thread on every node | Not built. A small node's cost is its wake-ups ([CPU per hop](cpu-per-hop.md)), and this adds two for each record |
| A WAL thread only with `worker_threads`, and the same job run in the caller otherwise | Chosen. One `Worker` type does both, so there is one driver |
| Any number of records in flight | Not built. Records would stay small while the disk is slow. With two, the disk never idles and the rest forms one batch |

A snapshot takes three steps, so that no record waits for the history's sync. Records that are committed meanwhile are appended to
the snapshot's bytes, which works because a snapshot and a record are both lists of entries.

## Measured

Three alternating runs on a 32-core EPYC, against `b72a641`. The hub had six cores and ran for 7 s. The network had 2,000 nodes
with shared logs, under both jams. The second column also has the grants, the circuit tags and the result archives, which all
add work.

| | `b72a641` | commit path | with mimalloc |
| --- | --- | --- | --- |
| hub, forwards per second | 61,917, 57,471, 65,564 | 94,081, 89,463, 89,328 | 99,331, 85,622, 91,340 |
| hub, busy cores | 3.4 to 3.5 | 4.8 to 4.9 | |
| hub, longest pause | not reported | 27, 25, 19 ms | |
| network, CPU per hop | 601, 608, 580 µs | 606, 605, 609 µs | 615, 629, 629 µs |
| network, p99 | 145, 152, 123 ms | 143, 140, 139 ms | |
| network, mean private memory | 1.64 MB | 1.71 MB | 2.8 MB |

The small changes of that column were not timed alone: a timer that is armed again only for an earlier deadline, one pass to
hash a proof's HTLCs, a reserved record buffer, and replay tags in hash sets instead of a B-tree.

A profile of the saturated hub shows its driver thread at 100%, five workers at about 68% and the WAL thread at 7%. No function of the
driver has more than about 6%, so the next gain needs proofs that are validated and built on the workers. Sharing each onion between the
copies of an update removed two allocations per forward. Its gain was within the noise of the
[final comparison](../docs/performance.md). The duration matters there: the medians differ by 1.43 times over 7 s and 1.81 times over 60 s,
mostly because the old hub slows down.

## Wrong guesses

- The allocator was 12% of the hub's driver thread, so mimalloc looked like a free gain. The hub's change was within its noise,
  and small nodes were slower and 64% larger.
- X25519 on curve25519-dalek's AVX-512 IFMA backend multiplies in 23.0 µs against 33.2 µs in aws-lc. The conversions to and from
  Edwards form take another 10.3 and 4.6 µs.
- The pipeline does nothing for a network of small nodes. They never have a second input during a write.
