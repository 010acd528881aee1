# Relays, admission and the signed graph

**Problem.** 15,000 nodes never became ready. Heartbeats waited for up to 95 s behind graph snapshots, and one `chanpolicy` on a hub
cost its peers 82 CPU seconds. Figures are single runs on a 32-core EPYC that ran nothing else, unless they say "4 shared cores".

## Why 15,000 nodes never became ready

`experiment idle --nodes 15000` at c55bb2d, without the launcher's descriptor check:

| replicas | result |
| --- | --- |
| 1 | Usable after 36 s |
| 3 | All nodes had sessions at 41 s. The leader then lost its quorum and closed them. At 76 s the machine had 98% system time, 15,019 runnable tasks and 1.3 million listen overflows, and the ledger's threads ran 1 to 2% of the time |

My guess was a collapse of handshakes on the ledger's one frontend thread. That thread was at most 63% busy. The storm was in the clients' kernel:
a `connect` to one address took 30 µs up to 14,000 open connections, and 840 to 1,360 µs beyond. Linux tries the 14,116 ports of one parity first.
Fixed timeouts and a second SYN every 400 ms kept the count above that. This explains one machine. The failure on 24 machines was not reproduced.

## Decisions

| decision | alternatives, and why not |
| --- | --- |
| A handshake needs a permit only while it computes, and a refusal names a time from the measured rate | A limit on handshakes in progress lets slow clients hold the permits. A fixed rate is wrong on a loaded machine |
| After a timeout, the next timeout grows and no pause follows | A pending attempt notices a recovery at once |
| A relay copies the bytes of an ordinary connection into a stream | The node needs no second protocol, and the ledger's checks stay as they were |
| A delayed claim goes on a second session, fenced by the instance id and the disk token | Moving the session's ciphertext to a new socket takes 1.5 round trips instead of 2.5, but a relay can close the session at the ledger. A new ordinary session takes 5.5. Without the fence, a superseded process could register |
| The ledger signs the encoded graph, and a node trusts the writer of its `graph_file` | Signing the mapped layout would make it a wire format, and the writer could still change mapped pages after their verification |
| Up to 32 updates still precede a direct heartbeat | Small networks keep their order of events, and need no second connection |

Two attacks appeared only on review. A relay could hold back a process's acquisition and release it against its successor. It could also replay recorded
heartbeats to a process that had returned to a memory snapshot. Hence `bind_to_current_grant` and the heartbeat's nonce.

## The hub's policies

1,000 peers of a hub with 4,000 channels, on 4 shared cores, for each peer:

| version | CPU | memory |
| --- | ---: | ---: |
| c55bb2d | 20 ms | 0.9 MiB |
| Signed log and a binary search, with a compaction after 2,048 updates | 23 ms | 2.6 MiB |
| Also signing a BLAKE3 hash, 48 bytes for a changed channel, and 8,192 updates | 10 ms | 2.2 MiB |
| A relay's graph file | 3 ms | 0.1 MiB |

The memory without a relay is worse than before: the node keeps its updates for the next compaction. A log file could replace that list.

## The fallback feeds a storm

A node cannot tell a busy ledger from a lying relay, and each fallback dials every replica. With fallbacks after 0.75 to 1.5 s of silence and
2.5 to 5 s of refusals, nearly all of 12,000 clients connected twice after a failover (4 shared cores). With 1 to 2 s and 4 to 8 s, three runs still kept all 32 cores busy
until their timeouts: 100,000 clients, 20,000 nodes, and 15,000 nodes without relays. These changes followed together, and were not measured apart:

- Loopback connections use 254 source addresses.
- A busy relay gets 8 to 16 s, and a node whose own timer is late waits longer. A claim waits for neither.
- A refusal creates no `anyhow::Error`, which captured a backtrace under `RUST_BACKTRACE=1`.
- The launcher lowers the priority of the clients.

docs/relays.md has the results. Up to a tenth of 100,000 clients still connect directly during a start.

A relay's sessions waited for up to 1,014 ms behind 100 downloads on its two threads. A yield after each response made that 141 ms.

## Faults under load

`run` of `mission` at 200 nodes on 4 shared cores, with three replicas and `--nodes-per-relay 100 --relay-fault-interval-ms 3000`, had a clean audit and
victims at 100%. Seven minutes of fuzzing each found nothing: 8.5 million inputs for `multiplexer`, 0.4 million for `graph_service`, and 0.7 million for `graph`.

## What remains

- **20,000 nodes on one machine.** Its one run lost the printed result. Samples every 5 s show all nodes started at 30 s, the relays losing the leader
  before 10 s, no new leader until 50 s, three more leaders by 70 s, and a saturated machine until 120 s. The count of tasks reached 32,685, with a `pid_max`
  of 32,768, because each node starts a thread to log. The suspected cause is a 300 ms election timeout on a disk that 20,000 nodes share: the run of 15,000
  had three needless elections too. The launcher now sets 2,000 ms there, which has not been measured at that size. With it, 4,000 nodes on 4 shared cores had no needless election.
- The p99 of 2.4 s for the heartbeats of 100,000 clients is not explained.
- A fallback could ask one replica at a time, if a follower named the leader.
- The simulator has no relays.
