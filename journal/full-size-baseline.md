# The mission at full size, before the speed work

**Question for a cluster.** The mission does not fit one 32-core machine. With the lock kind restored in the launchers' invoices, does it
run on 24 machines of 8 cores with a clean audit and with the hops of one host, and where does its time go? 24 is the size of the last
measurement, which this one must be comparable with.

**Method.** `generate mission --seed 3701` and `--seed 3702`, at `4562d869`, with default options and a manifest of 24 hosts and three ledger replicas.
The machines are AMD EPYC virtual machines on shared hosts. Their network is a tunnel that runs on their own cores, with a round trip of at least 3 ms.
Every figure is from the report of `merge`, which [docs/reports.md](../docs/reports.md) defines. That commit is the start for later comparisons.
Its measurements cost about 2% of a hop, and later ones about 1%.

## Result

Both audits were clean. Neither run counts for the main figure, because of its p99.

| attack phase | seed 3701 | seed 3702 | target | hardware's limit |
| --- | ---: | ---: | ---: | ---: |
| Honest payments settled per second | 19,495 | 19,460 | 19,510 | 257,627 |
| CPU per hop, µs, whole run | 907 | 906 | | 122 |
| p50, ms | 113 | 150 | | 1.2 |
| p99, ms | 1,162 | 6,183 | 250 | 1.7 |
| p99 from the sender's `settled` to the receiver's, ms | 553 | 539 | 1,000 | |
| Ticks per second | 36.7 | 38.0 | 40 | |
| Hops, whole run | 7,422,538 | 7,369,966 | | |

The limit is that of seed 3701, and counts only cryptography with warm caches: 79 µs for an onion layer and 1.32 proofs at 32 µs, on 192 cores, with 6.09 hops for
each honest payment, jams included. Latency adds one 147 µs write for each node. With 5,000 processes and their writes, and no logic, a hop needs 221 to 233 µs.

**Hops against one host.** The files of seed 3701, with every time stretched threefold so that they fit, took 7,430,466 hops on one machine of 32 cores, also with a clean
audit. The 24 hosts took 0.1% fewer. Before the fix they took nearly twice as many.

## Where the time went

Seed 3701. The times are seconds from the stage's start until that share of the hosts had finished it. The shares are of all cores.

| stage | half | 90% | all | computing | kernel | disk | stolen | idle | run queue for each core |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| launch | 15.7 | 16.9 | 17.9 | 8% | 11% | 0% | 9% | 72% | 0.8 |
| warm-up, 8 s | 8.3 | 8.4 | 8.6 | 21% | 23% | 1% | 21% | 33% | 1.4 |
| baseline, 10 s | 10.6 | 10.9 | 11.9 | 22% | 23% | 1% | 24% | 30% | 1.7 |
| attack, 52 s | 52.5 | 52.5 | 52.6 | 28% | 26% | 1% | 17% | 27% | 2.3 |
| recovery, 5 s | 5.2 | 5.2 | 5.2 | 23% | 24% | 1% | 21% | 31% | 1.4 |
| drain | 3.9 | 4.6 | 5.1 | 3% | 6% | 0% | 8% | 82% | 0.1 |
| collection | 0.5 | 0.8 | 1.3 | 14% | 11% | 0% | 18% | 57% | 0.3 |

A hop took 2.94 peer messages, 1.32 proofs, 1.74 WAL records, 5,303 written bytes, 6.8 wake-ups and 4.3 ms in run queues. The hosts counted 15 TCP segments and 10.7
packets for each hop, which include the tunnel's own and those of a drain of 63 s.

| latency in the attack phase, ms | 3701, typical | 3701, slowest 1% | 3702, typical | 3702, slowest 1% |
| --- | ---: | ---: | ---: | ---: |
| sender's queue | 3 | 295 | 4 | 2,084 |
| computing | 4 | 17 | 4 | 12 |
| disk | 11 | 42 | 14 | 28 |
| network | 42 | 327 | 63 | 145 |
| waiting for a write to start | 17 | 68 | 20 | 40 |
| waiting for a node to run | 35 | 263 | 44 | 268 |
| from the sender's result to the load generator | 1 | 571 | 2 | 8,746 |
| total | 114 | 1,582 | 151 | 11,322 |
| samples | 2,010 | 98 | 2,123 | 96 |

## Why the last ones were last

They were on slower machines. Stolen CPU time in the attack phase, in percent, for hosts 0 to 23:

| seed | stolen |
| --- | --- |
| 3701 | 9, 17, 11, **40**, **54**, 10, 9, 12, 4, 11, 25, 10, 17, 7, 7, 8, 22, 20, **44**, 12, 28, 18, 17, 4 |
| 3702 | 7, 21, 9, 8, 49, 7, 17, 11, 6, 14, 34, 30, 7, 7, 7, 5, 26, 52, **51**, 41, 15, 34, 4, 11 |

The three marked hosts of seed 3701 had a p99 of 1.3 to 3.2 s and 82% of the slowest 1%. The others had 0.5 to 0.7 s, since their routes cross those three.
Host 18 of seed 3702 had a p99 of 23 s and 77% of the slowest 1%, and the others 0.9 to 2.1 s. There the largest part came after the payment had settled, on the way to the
load generator, which shares the starved machine.

## What follows

| finding | remedy |
| --- | --- |
| The kernel has 48% of the busy time, and a hop costs 907 µs against 651 in the stretched run on one host | One connection between each pair of hosts |
| A typical payment waits for 52 of its 114 ms, and computes for 4 | Fewer wake-ups, and less work for each, so that the daemons need less pacing |
| One slow machine in 24 sets every other machine's p99 | Routes that count time |
| Ticks run 5 to 8% slow | A sequencer that does not wait for each majority |
