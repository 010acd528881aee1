# The full size with prepayments, parts and overload control

**Questions for a cluster.** Does the mission fit 8 machines of 8 cores? Do payments with a healthy route survive a machine's failure at full size? Did the fixes of
[the region's failure](region-outage.md) work, and does `global` still run? Each column is one run of `70a408dc`, on Zen 4 machines with 8 cores. The binary had overrides for six scheduling constants, which were not set.

| | `mission`, 8 machines | `mission`, 16, one paused for 60 s | `global` at 35,000 a second, a region isolated for 60 s | `global` |
| --- | ---: | ---: | ---: | ---: |
| seed | 3811 | 3812 | 4005 | 4006 |
| settled per second under attack; its limit, by cryptography alone | 19,389; 160,524 | 16,876; 261,900 | 19,451; 389,140 | 43,555; 543,739 |
| CPU per hop; that limit, µs | 403; 64 | 495; 79 | 645; 70 | 550; 70 |
| p50; p99 under attack, ms | 359; 9,414 | 75; 2,228 | 479; 65,662 | 308; 133,131 |
| p99 of the baseline phase, ms | 513 | 320 | 695 | 666 |
| payments with a healthy route during the fault: settled in 10 s; p99 | | **99.99%; 381 ms** | 80.8%; 33 s | |
| attack phase done on half; 90%; all of the hosts, s | 58; 63; 63 | 65; 65; 65 | 70; 76; 85 | 53; 106; 166 |
| launch, the same | 16; 17; 17 | 14; 16; 16 | 64; 68; 71 | 60; 67; 70 |
| computing; kernel; disk; stolen; idle under attack, % | 55; 26; 2; 4; 13 | 26; 23; 5; 9; 38 | 32; 25; 4; 9; 31 | 38; 29; 4; 6; 24 |
| typical payment: computing; disk; network; waiting, ms | 9; 39; 39; 277 | 4; 17; 19; 37 | 8; 43; 259; 187 | 8; 24; 196; 81 |
| why the last were last | Their cores were over 80% busy | The paused machine, and retries | The isolated region, and the busiest sender | The busiest sender |
| audit | clean | clean | clean | **not drained in 100 s, with violations** |

| run | stolen time of each machine, % |
| --- | --- |
| 8 machines | 4, 1, 1, 3, 1, 20, 1, 1 |
| 16 machines | 2, 3, 7, 0, 13, 9, 11, 7, 19, 33, 7, 1, 20, 5, 3, 4 |
| region isolated | 6, 8, 7, 17, 5, 12, 12, 8, 4, 0, 11, 15, 10, 5, 3, 5, 6, 6, 8, 8, 9, 6, 29, 12 |
| `global` | 8, 0, 6, 5, 10, 1, 3, 5, 19, 2, 8, 3, 1, 6, 1, 2, 6, 4, 9, 6, 3, 4, 27, 5 |

In the region's failure 433,339 payments failed as `node_overloaded`, at a steady rate, and the busiest sender's p50 was 6.8 s. Payments to the dead region probably fill the senders' windows.

## The busiest sender fell minutes behind

In the last run its driver was 96% busy, and the drain ended with its backlog. The violations are receivers that still held its payments, and four balances. We infer that they are unfinished work, and did not show it.
[An earlier run](global-runs.md) with another seed had no such backlog.

A repeat with the same seed collapsed again. In three profiles of that thread, 60 to 75% of the samples were in the planner of [parts](parts.md), and 7 to 10% in resetting its arrays.
A payment without a likely route starts several flows, and each of their steps visits all 20,000 nodes. In a fourth profile, after the collapse, the thread mostly checked waiting payments, which each new session with a peer wakes all at once.

| option | verdict |
| --- | --- |
| **A budget for each sender, in proportion to the graph's nodes** | Kept. It bounds the time whatever starts the search. **It has not run at this size** |
| Plan on the workers | Still worthwhile, but one thread could then compute only some hundreds of plans a second |
| Sparse potentials and frontiers | [Built later](multi-part-planner.md#time-on-20000-nodes), in place of the budget |

Our first guess, payments that poll for a slot of their own channel, was not what the profile showed. They may be what starts the searches.

## One machine

An idle Zen 5 with 32 cores. Single runs of `70a408dc`, with 17 s of load and a compiler on two cores:

| nodes; change | settled under attack | p99 | CPU per hop | idle | what waited |
| --- | ---: | ---: | ---: | ---: | --- |
| 4,500 | 99.9% | 2,190 ms | 321 µs | 11% | The load generator, whose four threads got a third of a core each |
| 5,000 | 99.9% | 2,256 ms | 302 µs | 12% | The same |
| 5,000; nodes on any core | 99.9% | 5,337 ms | 311 µs | 16% | The same. The subsets of cores stay |
| 5,000; the load generator at nice −10 | 85.2% | 4,880 ms | 341 µs | 5% | The nodes. Half of the victims' first attempts failed |
| 5,000; the daemon too, and two cores for each node | 70.0% | 10,043 ms | 425 µs | 3% | The nodes. **572 HTLCs were failed upstream after their expiry**, which violates promise 2 |

So the starved load generator hides an overload: when the load does arrive, retries cost more than they deliver.

The whole mission of 75 s had never run on this machine. At `e3ff4665` it had a slow period from about 34 to 50 s, which the runs of 14 s never reached.
In it, writes of the daemon took up to 400 ms, and up to 53 threads waited for the disk. A run of 3,500 nodes created 5,200 result files. We infer that the many nodes with similar traffic reach their first batch together.

| nodes; seed | `result_batch_size` | p99 under attack | p99 of the baseline phase |
| --- | ---: | ---: | ---: |
| 4,000; 211 | 256 | 858 ms | 108 ms |
| 4,000; 212 | 256 | 2,770 ms | 96 ms |
| 3,500; 213 | 256 | 251 ms | 104 ms |
| 4,000; 212 | 1,024 | 156 ms | 69 ms |

The last run's baseline phase was faster too, so the machine's host explains a part of that. The default is now 1,024, which writes a quarter as many files for the same results.
**It also moves a typical node's first batch beyond the end of the mission.** A longer run would still meet such a period, and none has been made. Varying the size between nodes would spread it.

With that default, at `d50b4303`, one run each of the whole mission:

| under attack | 4,250 nodes, seed 222 | 5,000 nodes, seed 224 |
| --- | ---: | ---: |
| settled per second | 16,582; cryptography alone allows 144,500 | 19,501 |
| CPU per hop | 290 µs; its cryptography takes 37 with warm caches | 273 µs |
| computing; kernel; idle, % | 57; 21; 16, and 6 on the disk | 70; 20; 8 |
| wake-ups; records for each hop | 2.33; 1.34 | 1.97; 1.15 |
| typical payment, ms: sender's queue; computing; disk; waiting for a write; for a node to run; response | 2; 3; 12; 20; 50; 1 | 67; 5; 15; 30; 117; 18 |
| slowest 1%, the same | 3; 5; 28; 37; 107; 1 | 220; 26; 18; 48; 453; 125 |
| p99 | 167 ms | 760 ms |

## What stands in the way

5,000 nodes fit, but with 90% of the cores busy their queues exceed the latency limit. The valid runs were at most 78% busy, so a hop must cost another 10 to 15% less.
[The ideas that remain](cold-caches.md#what-remains) without weakening a promise add up to about half of that. Retries near the capacity are the other lead: 11% of the victims' first attempts failed with 5,000 nodes, and 1.5% with 4,250.
