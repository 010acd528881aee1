# 20,000 nodes on one machine

**Problem.** `benchmark startup --nodes 20000` never became ready on 32 cores. The suspects were the log threads, which came near `pid_max`, the relays' fallback, and
costs that grow with the square of the network.

## The cause was the disk

A profile of 2,000 nodes had 22 ms of CPU for each node and no such cost: the check of the shared graph file took 0.5%. That predicts 14 s for 20,000. The same binary
then ran twice on an idle EPYC without IFMA, with a sample every 5 s:

| directory | result |
| --- | --- |
| tmpfs | Usable after 28.7 s, and 6.4 s after a failover |
| ext4 | Not usable after 85 s. Up to 14,150 tasks were blocked on the disk. The leader lost its quorum at 52 s, and the next one served at 69 s. The nodes' fallbacks then kept all cores busy |

A first start synced 22 times and wrote 384 KiB of zeros, which makes 440,000 syncs and 7.9 GB. Each sync of a replica waited behind those.

## Changes

They were measured together.

| change | effect on one node |
| --- | --- |
| The launcher starts a node only when one of a fixed number has its ledger session | None |
| A new log grows to its size in three steps | 64 KiB at the first start |
| No sync of an empty file, and one of a new directory's parent | 19 syncs |
| The main thread writes its log lines itself if stderr is a file on the data directory's device, and idle blocking threads end after 1 s | One thread. The machine had 20,431 tasks, where it had up to 27,761 |

| nodes that start at once | launch | failover | stolen CPU time |
| ---: | ---: | ---: | --- |
| 256 | 44.8 s | 6.5 s | At most 1% |
| 64 | 46.6 s | 10.5 s | Up to 12%, and 7 to 9% during the failover |
| 1,024 | Not ready after 80 s | | 9 to 65%, so this run shows nothing about the number |

With 64 and the later changes, two more runs took 45.8 and 47.4 s, and their four failovers 6.3 to 6.5 s. 64 was chosen, because [on a network](global-runs.md) the number also paces the handshakes.

For the log, `RWF_NOWAIT` was the other candidate, and ext4 does not support it for buffered writes. A thread that ends sooner would still exist in each of thousands of runnable processes.

## Elections without a fault

Replicas that share a disk or cores stall together. Each follower then found its timer expired before it had read the leader's waiting messages, and supported the other's
candidacy. The timer now counts a stall of its own thread as at most a third of the timeout. We stopped all three replicas for 0.7 s, twenty times, and resumed them in a
random order: 7 elections before, and none after. A stall of the leader alone still causes an election, as it should.

## What remains

- Six of a first start's 19 syncs are for the token files.
- The launch makes 1.5 million TCP connection attempts for 160,000 channels, most of them to peers that have not started.
- A leader's append still blocks its heartbeats.
