# The ledger's list of absent nodes

**Problem.** With one region of five cut off at 20,000 nodes, 80.8% of the payments with a healthy route settled within 10 s ([the run](full-size-features.md)). Its report shows three periods.

| time after the fault | healthy payments that missed 10 s | cause |
| --- | --- | --- |
| 0 to 5 s | 1.7%, which is 0.14% of the minute | They were stuck at a dead forwarder, and the ticks stood for 13.8 s |
| From 5 s on | 22%, steadily | `node_overloaded`: payments to dead receivers filled the senders' windows, with an estimated 38% of all attempts |
| From 31 s on | A p99 of 35 s | The busiest sender had fallen behind, with its driver 80% busy |

Our first guess was that first attempts through dead forwarders mattered most. They did not: a refusal costs one round trip, and only 12% of the settled payments had needed a retry.
The knowledge of dead *receivers* and of dead *idle peers* is worth more. [The ledger's page](../docs/ledger.md#absent-nodes) has the rules.

## Options

Only the chosen one was built. The figures of the others are calculated.

| option | verdict |
| --- | --- |
| A host daemon marks the nodes of a silent trunk in its shared graph | It needs no ledger, and takes 0.5 s. But a daemon knows only its own nodes' peers: half of the nodes with 16 channels on 24 machines, and under 2% on 1,000. Nodes of other users would have to be trusted. The failed run could not have used it, because `isolate` leaves the daemons running |
| Forwarders report silent peers to the ledger | A small channel would suffice to list a competitor, and the report follows a stuck HTLC |
| The list of lapsed leases | It takes 5 s, and is wrong for a node with a long heartbeat interval |
| **The ledger probes silent nodes, and one node behind each quiet relay** | Only a node's own silence counts. A machine is listed after 1.25 to 1.5 s |
| Probing all nodes of a quiet relay | Their heartbeats would then coincide, the relay would be quiet again, and the load would rise tenfold |
| The list in the graph's log | Each change would empty every route cache, and count towards the next snapshot. Ids take 128 kB for a region |
| A file that each relay writes | The cheapest for the ledger, but a second mechanism would serve direct nodes and the simulator |
| **Changes before a sender's heartbeats, and a notice to the peers** | Nothing is sent while nothing changes. A sender that meets an unlisted dead node asks at once |
| Short hashes of node ids | A ground key would list a competitor. One end of a channel is exact, and 4,000 take about 5 kB |

## Results

`generate global --seed 4005 --rate 700` on one machine, with the delay matrix, three replicas, five relays and 6 cores that other programs also used. A region is isolated for 30 s. Each row is one
run, with a clean audit except as noted. The load average was 448 in the first, and 49 to 507 in the others, so the failures of the first overstate the gain. The attempts do not depend on it much.

| nodes; region | version | fault | settled in 10 s | p99, ms | attempts for 28,550 payments |
| --- | --- | --- | ---: | ---: | ---: |
| 1,000; 0 | Before | Isolated | 96.71% | 7,341 | 43,479 |
| 1,000; 0 | The list | Isolated | 100% | 583 | 32,318 |
| 2,000; 1 | | | 100% | 545 | 33,560 |
| 1,200; 1 | | | 99.99% | 857 | 37,256 |
| 1,200; 2 | | | 100% | 541 | 40,651 |
| 1,000; 3 | | At 1 s ticks | 100% | 545 | 31,736 |
| 1,000; 3 | | Paused for 3 s in every 6 | 100% | 737 | 26,330 |
| 1,500; 2 | | Isolated with the leader | 99.54%; the late ones take 16 s | 713 | 43,680 |
| 1,500; 2 | Also the shorter hold | The same | 99.47%; 12 s | 756 | 44,262 |
| 1,500; 2 | Also the narrower rule for receivers | The same | 99.56%; 12 s | 534 | 48,499 |

Before, payments were stuck on idle channels for 8 s after the fault, and now for 3 s. The run at 1 s ticks was drained for only 40 s, so its audit reports one pending payment. That one
was to the isolated region, and waited for its last attempt, which comes at the default timeout of 120 s.

At first any payment to a listed receiver made only two attempts. A model tester showed that this failed the payments to a live receiver that had lost the ledger and two of its four peers. The rule
now applies only for 30 s after one of the sender's payments has failed in that way with all its attempts.

## The leader's region

The ticks stood for the election and then for 9 s, where the rule is 5 s. More than 16 unfinished handshakes prolong that hold. There always were: each claim on a wide-area session opens
connections of its own, and a dead machine leaves unfinished ones. They now count only while awaited nodes are still returning, or most are missing. The hold took 5.1 s, with 92 such handshakes.

A payment that is stuck in the first seconds still takes the election (2.7 s with a timeout of 1,500 ms), the hold, its deadline of 4 s and a retry: 12 s. **That misses the 10 s.** No such payment failed.

| option | verdict |
| --- | --- |
| End the hold once nodes stop returning | It would save 3 s, and weaken the promise of 5 s for a node that is slow to notice the failover |
| Let deadlines pass during the hold, and backdate the claims | It would save 4 s. Nodes act on confirmed ticks in many rules, all of which would need a new model check |
| Catch up at twice the tick rate | It halves the claim windows that receivers have just counted on |
| Nodes ping all idle peers when one stalls or the leader changes | It would spare an estimated third of those payments. It costs 320,000 pings in each overload, and trunks detect a real partition in 0.5 s anyway |

## `expiry_out_of_range`

It had two sources. The busiest sender offered plans that were older than their expiry, which [its jobs](busy-sender.md) now plan again. And a receiver whose heartbeat is delayed during a stall or a hold counts that time as ticks.
After 6 s it refused each attempt of a sender that had the true tick. A simulator test reproduces that. The retry's expiry and deadline now include the stall. That the failed run had this cause is inferred from its times.

## What remains

- After a failover the list starts 2 s after the election, or once the nodes have stopped arriving.
- A node without a relay, or behind one with under four nodes, is listed only after up to 6 s of silence.
- A returned node stays listed until each sender's next heartbeat. Each return empties the senders' route caches, so under steady churn a cached route lasts 4 s instead of 10.
- While a sender's retries are futile, a live receiver that has lost the ledger and two of its peers can still go unpaid.
- The simulator has no relays, so only `ledger-core`'s tests and real processes cover their probes.
