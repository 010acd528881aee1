# The mission at full size, with trunks

**Question for a cluster.** Trunks, relays and the pipelined sequencer have run only on loopback. Do they carry the whole mission on real machines with a
clean audit, what does a hop cost there, and how few machines of 8 cores does it need? 16 collapsed before.
A second question needs one idle machine of 32 cores with AVX-512 IFMA: how many nodes does it carry, and do 20,000 start on it?

## Several machines

One run each, with a clean audit. The first column is from [the baseline](full-size-baseline.md). The second precedes claim deadlines and the new pacing.
The machines differ between the columns, so no column shows one change's gain by itself.

| | 24 machines, `4562d869` | 16, `b66e0fc4` | 16, `6d193b02` | 12, `6d193b02` |
| --- | ---: | ---: | ---: | ---: |
| seed | 3701 | 3701 | 3702 | 3703 |
| settled per second under attack | 19,495 | 19,509 | 19,435 | 19,129 |
| its limit, by cryptography alone | 257,627 | 286,673 | 272,026 | 198,793 |
| CPU per hop; that limit, µs | 907; 122 | 521; 73 | 522; 77 | 486; 78 |
| p50; p99 under attack, ms | 113; 1,162 | 82; 224 | 144; 915 | 153; 2,357 |
| p99 of the warm-up; of the baseline phase, ms | 607; 638 | 389; 270 | 665; 424 | 762; 1,555 |
| attack phase done on half; 90%; all of the hosts, s | 52.5; 52.5; 52.6 | 52.1; 52.1; 52.1 | 52.3; 52.5; 52.6 | 52.8; 53.1; 55.5 |
| launch, the same | 15.7; 16.9; 17.9 | 16.3; 20.9; 22.1 | 17.8; 19.2; 20.2 | 12.7; 13.3; 13.6 |
| drain, the same | 3.9; 4.6; 5.1 | 4.1; 4.8; 5.0 | 4.1; 4.8; 4.9 | 4.7; 4.9; 5.1 |
| computing; kernel; disk; stolen; idle under attack, % | 28; 26; 1; 17; 27 | 30; 23; 2; 11; 35 | 27; 19; 2; 24; 28 | 36; 21; 1; 16; 25 |
| wake-ups; packets; written bytes for each hop | 6.8; 10.7; 5,303 | 3.8; 4.0; 4,589 | 3.2; 3.1; 4,506 | 3.0; 2.0; 4,428 |
| ticks per second, of 40 | 36.7 | 40.0 | 40.0 | 40.0 |
| typical payment: computing; disk; network; waiting, ms | 4; 11; 42; 52 | 5; 7; 24; 46 | 6; 14; 51; 70 | 7; 13; 44; 87 |
| slowest 1%, the same | 17; 42; 327; 331 | 8; 29; 79; 135 | 30; 66; 174; 838 | 119; 40; 85; 1,249 |
| payments that failed as `node_overloaded` | 750 | none reported | 2,792 | 23,436 |

Stolen CPU time of each machine, in percent:

| run | stolen |
| --- | --- |
| 16, `b66e0fc4` | 10, 13, 5, 10, 10, 7, 13, 8, 16, 25, 14, 8, 5, 19, 3, 13 |
| 16, `6d193b02` | 9, 1, 27, 13, 7, 29, **48**, **36**, **49**, 14, **44**, 17, 17, **56**, 9, 12 |
| 12, `6d193b02` | 6, 1, 10, 9, 12, 29, **36**, 24, 21, 15, 24, 10 |

The marked machines were last, and their payments mostly waited for a node to run. The one of the last run also sent 15% of the rows, and had 96% of the slowest 1%.
Eight machines were not run: at 486 µs the mission needs 58 of their 64 cores before any stolen time. Two more runs of `6d193b02` could not be merged, because one host's records were not copied before its machine was released.

## One machine

[docs/performance.md](../docs/performance.md) has the figures of an idle machine, where a hop fell from 420 to 457 µs to 337 to 359. With 4,000 nodes the attack phase had 59%
computing, 18% kernel, 3% disk and 20% idle time. A hop took 2.7 wake-ups and 4,018 written bytes, and its cryptography alone needs 40 µs with warm caches.

| 4,000 nodes, ms | sender's queue | computing | disk | waiting for a write to start | waiting for a node to run | total |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| typical payment | 2 | 5 | 8 | 18 | 54 | 87 |
| slowest 1% | 4 | 8 | 28 | 44 | 126 | 211 |

The same binary on a shared machine with IFMA, in single runs:

| nodes; binary | stolen | success under attack | p99 | CPU per hop |
| --- | ---: | ---: | ---: | ---: |
| 2,500; `6d193b02` | 14% | 99.1% | 879 ms | 546 µs |
| 3,000; `6d193b02`, twice | 35%, 18% | 88.0%, 94.7% | 8,225, 4,137 ms | 585, 534 µs |
| 3,000; `c55bb2d` | not measured | 99.6% | 10,335 ms | 610 µs |
| 3,500; `6d193b02` | 12% | 91.7% | 6,151 ms | 520 µs |

Past its capacity the new code therefore fails payments that the release delayed, and settled fewer in that one comparison: 10,238 and 11,077 a second against 11,589. The cause is not known.
The launcher's subsets of cores are [one suspect](lean-path.md).

`benchmark startup --nodes 20000` failed on that machine: when the launcher gave up, a hub was not synced, and 193 of its 356 channels were active.

## What stands in the way

5,000 nodes on 32 cores need at most about 270 µs for each hop, and a hop costs 337. Its cryptography is now the smaller part. The profile of the rest is flat: the switch runs about
120,000 instructions for a hop, which would take some 15 µs with warm caches (estimated), so most of the time is probably cache and TLB misses after each wake-up. These machines have no
hardware counters to show that.
