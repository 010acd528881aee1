# A region fails together with the ledger's leader

**Problem.** `generate global --seed 4005 --rate 35000 --warmup-ms 8000 --baseline-ms 8000 --attack-ms 62000 --outages 0` with `isolate region:2` from 16 to 76 s ran at `01b7dfcd`
on 24 machines of 8 cores. It had 20,000 nodes, round trips of 85 to 260 ms, and replicas on hosts 4, 8 and 13. The leader was on host 13, in that region.

| | before the fault | during it |
| --- | ---: | ---: |
| Payments with a healthy route that settled in 10 s | 99.9% | 36.9% |
| Their p99 | 720 ms | 96 s |
| Ticks a second | 40 | 31 |
| Cores of the nodes | 50 | 79 |
| Cores of the replicas | 0.7 | 1.1 |

The share was 96 to 98% for five seconds, about 70% after 15 s, and 27% from 23 s on. The drain timed out with 1,298 nodes, and the audit reported violations of promises 1, 2, 3 and 7.

Percent of each machine's time during the attack phase. Hosts 9 to 13 are region 2.

| host | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 | 16 | 17 | 18 | 19 | 20 | 21 | 22 | 23 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| stolen | 10 | 6 | 6 | 3 | 3 | 5 | 6 | 8 | 6 | 1 | 25 | 21 | 18 | 5 | 7 | 5 | 6 | 4 | 13 | 12 | 3 | 14 | 5 | 15 |
| idle | 14 | 12 | 16 | 14 | 10 | 4 | 8 | 5 | 15 | 77 | 36 | 46 | 53 | 68 | 14 | 23 | 16 | 19 | 21 | 25 | 10 | 13 | 7 | 12 |

## Were funds wrong?

Nothing shows that, but that run cannot be drained afterwards. Each of the 174 sampled channels whose ends disagreed has an end in region 2, and host 13 lost its trunks from the end of the fault
until 80 s later. On one machine, an overloaded run whose drain timed out violated the same four promises. Five runs that drained, one of them after a like collapse, held all of them.

## Causes and changes

| cause | evidence | change | its gain |
| --- | --- | --- | --- |
| Reconnections fed themselves. Each session downloaded its channel records and grants, an estimated 5 kB on average. That delayed the heartbeats on the same relay beyond 4 s, and those nodes reconnected too | 81,116 sessions timed out, until 40 s after the load, while the replicas used 1 to 2 cores. A sampled node's direct sessions worked, and its relayed ones did not. That the relays' connections were full is inferred | A node presents a digest of its records. A relayed session of a network with over 1,000 nodes waits 32 s | In a test, 600 channels cost under 10 kB instead of about 100, and a session outlasts an answer of 6 s. Not measured at full size |
| A node without a heartbeat for 25 s stops using its channels | The logs show it, and the fall to 27% comes at about that time. The failures are then mostly `no_route` | None. It is a safety rule, and follows from the first cause | |
| A new leader answers heartbeats while it holds its clock, for 5 to 10 s. A sender's estimate is then up to 160 ticks ahead, and forwarders allowed 60 in the upfront fee | 12,900 `fee_insufficient` in five seconds. A simulator test reproduces the refusal. The payments did fail, so the result was true but needless | Forwarders add the stalls that they have seen to that tolerance, for 60 s | No refusal in that test |
| Each payment to the failed region made 8 attempts | 65,000 attempts a second instead of 35,000 | A [retry budget](../docs/protocol.md#overload) | Simulated with 2,000 nodes: 8.0 attempts fall to 4.7, and 1 of 15,776 payments with a healthy route fails. With 1,200 processes: 8.0 to 6.0 |
| The launcher's proxy kept every connection to the isolated replica, and opened them all at the end | Read in the code. Host 13 retransmitted 1.2 million segments, ten times as many as the others, and only its trunks failed | The proxy drops those whose client has left | Not measured at full size |

## Runs on one machine

`generate global --seed 4005` on five loopback hosts with the delay matrix and three replicas. One region is isolated for 30 s. The runs had about 3 of 6 shared cores, and each is a single one.
The election decides where the leader is, so they are no paired comparison. None reproduced the first cause, which needs a narrow link.

| nodes, rate | changes | leader isolated | settled in 10 s | p99, ms | drain | audit |
| --- | --- | --- | ---: | ---: | --- | --- |
| 1,200, 600 | No | No | 99.98% | 1,103 | 18 s | Clean |
| 1,200, 600 | Yes | No | 99.94% | 3,142 | 30 s | Clean |
| 1,200, 600 | Yes | Yes | 99.32% | 1,104 | 24 s | Clean |
| 100, 100 | Yes | No | 100% | 603 | Complete | Clean |
| 2,000, 1,200, overloaded | No | Not recorded | 48.9% | 67,843 | Timed out at 60 s | Violations |
| 2,000, 1,200, overloaded | Yes | No | 43.6% | 34,366 | 33 s | Clean |

## Options that were not built

| option | verdict |
| --- | --- |
| The sender asks the ledger whether its receiver has a lease | It would end futile payments after one or two attempts, but tells the ledger who pays whom |
| The ledger publishes the nodes without a lease in the graph's log | The only option that spares first attempts too. Relays would carry it, which answers [the earlier objection](failover.md#options) to its size. It is a protocol change, and the best next step |
| The held clock reports that it does not tick | A relay that withholds the next heartbeat would keep a node's clock stopped |
| A fixed limit of four attempts | It fails payments in quiet times for no gain |

A first guess was that route searches in the damaged graph took the CPU time. A profile with 2,000 nodes showed little routing, but was taken late in the run. The simulator with 20,000 nodes did not finish in 100 s, so this is open.

## What remains

[absences.md](absences.md) has the later work on the first two points and the last.

[The repeat at full size](full-size-features.md) had a clean audit, and 81% of the payments with a healthy route settled within 10 s.

- With the leader in the failed region, 99.9% is missed. The election, the ticks' wait of 5 s for the missing nodes, and the claim deadline add up to over 10 s for the payments that meet the region first.
- An outage still multiplies the attempts by about 1.7. A network without that headroom sheds healthy payments as `node_overloaded`.
- A hub's records are downloaded whole if one has changed, and a relay's connection gives heartbeats no priority over them.
- In the second run above, the leader lost its majority when the isolated follower returned, on a machine with a load average of 200. The run with 100 nodes did not repeat that, and the cause is unknown.
- `expiry_out_of_range` failed 0.5% of the payments during the fault, and was not traced.
