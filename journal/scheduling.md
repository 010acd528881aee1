# Scheduling 5,000 nodes on 32 cores

## Problem

With the whole mission, the cores are 90% busy and the p99 is 760 ms. The mean wait for a core is 2.5 ms for each wake-up, but a typical payment waits 19 ms at each step.

**Question for a borrowed machine.** The development machine is busy with builds. On 32 idle cores, which weights, time slices and core subsets keep the latency low at 90%, and why do cores stay idle?

## Method

A script changed the policies of a running mission every 5 s, from each node's measured CPU time, and compared the latency and the idle time of those periods.
Two borrowed Zen 4 machines lost 2 to 53% of their time to their hosts, which hid any difference. The table is from 1,200 nodes on 8 cores of the busy Zen 5, with 12 periods for each policy, in 6 runs.

| policy | median p50; p99, ms | idle, % |
| --- | ---: | ---: |
| The present weights, in proportion to the traffic | 144; 334 | 10 |
| Four times those, and `SCHED_IDLE` for nodes under 0.5% of a core | 184; 681 | 6 |
| Eight times, and `SCHED_IDLE` under 0.3% | 182; 480 | 7 |
| The second row, with two cores for each node in place of four | 154; 479 | 6 |
| Twice, and `SCHED_IDLE` under 1.2% | 173; 619 | 5 |
| The second row, with slices of 0.3 ms for the daemon and the load generator | 274; 878 | 6 |

**None is better than the present weights, and none was kept.** Stronger weights leave less idle time at the same load, and have a longer tail.
Short time slices for the daemon and the load generator are clearly worse. `SCHED_BATCH` for them removed five in six of the nodes' preemptions, but those are only 5% of the context switches, and the CPU time did not change.

## Wrong guesses

- That cores idle while a backlog waits elsewhere. The run queue rises and falls with the daemon's cycle of 5 ms, so its mean of 15 threads for each core is one burst, and most idle time is real slack.
  With that cycle and the pause of 20 ms, a machine that is 85% busy has a p99 of about 200 ms, and one that is 90% busy about 320.
- That many nodes writing their first results together cause the slow periods of long runs. A run of 112 s with 3,500 nodes was steady from 44 s on, at a p99 of 141 to 256 ms, while it wrote results throughout.
  Its slow period, from 18 to 44 s, was a disk that took up to 35 ms for a write, and 0.3 ms afterwards, with more writes. That was the machine's host, we infer. The run wrote 390 MB a second, of which the daemon wrote 250.

## What remains

The p99 needs less CPU for each hop. Measured shares of 324 µs, with 1,100 nodes on 8 cores:

| idea | µs | note |
| --- | ---: | --- |
| Profile-guided optimization | 19 to 25 of about 385 | Measured in two paired runs. The table's other rows are from that binary. The profile has 1.4 MB, and fits one compiler version |
| The API on a Unix socket | 15, of which half would remain | |
| Heartbeats, at the ledger and the relay | 9 | Each is two messages, because the relay serves the graph |
| The timeout of each `epoll_wait` | about 6 | Every timer would have to leave tokio |
| The daemon's compaction | 4 | It reads up to 12,000 entries a second, one at a time |
| The tracer's readings of the CPU time | 3 | |

## The whole mission at `863c5f0b`

One run each on the idle Zen 5. Its host was busier than for [the previous runs](full-size-features.md#one-machine): in two simultaneous pairs of 1,600 nodes, this commit took 387 and 397 µs, and `d50b4303` 394 and 400.

| under attack | 4,250 nodes, seed 324 | 5,000 nodes, seed 321 |
| --- | ---: | ---: |
| settled per second; its limit, by cryptography alone | 16,580; 127,491 | 19,519; 131,895 |
| CPU per hop; that limit, µs | 302; 42 | 278; 40 |
| the phase of 52 s ended after, s | 52.2 | 55.7 |
| computing; kernel; disk; idle, % | 60; 20; 6; 14 | 70; 20; 4; 6 |
| typical payment, ms: sender's queue; computing; disk; waiting for a write; for a node to run; response | 3; 4; 14; 22; 56; 1 | 380; 6; 26; 41; 138; 55 |
| slowest 1%, the same | 5; 7; 26; 46; 131; 2 | 853; 32; 64; 100; 488; 643 |
| p99 | 196 ms | 1,992 ms |

With 5,000 nodes over half of the latency is before the sender's first step and after its last, so the load generator and the busiest senders wait most.
