# The mission on 1,000 machines

**Questions for a cluster.** No run has had more than 24 machines, and 1,000 launchers have run only on loopback addresses. Do the launch, the ledger, the observers and the merge work with 1,000 real ones?
What does a hop cost when every message crosses the network, and what sets the tail? The smallest cluster that answers this has one core for each machine, and four for the ledger, the first launcher and the busiest nodes.

**A cluster of 1,000 was refused: 500 was the largest available.** The run therefore had 500 machines, 36 with four cores and 464 with one. It is one run of `d50b4303` with seed 4003, and it worked at the first attempt.
[The manual](../docs/scaling.md#500-machines) has its command and results.

| stage | half; 90%; all of the hosts, s | computing; kernel; disk; stolen; idle, % |
| --- | --- | --- |
| launch | 39.2; 42.0; 44.6 | 1; 4; 0; 3; 92 |
| attack | 52.0; 52.3; 53.6 | 15; 30; 4; 11; 40 |
| drain | 0.1; 3.2; 4.8 | 2; 8; 0; 6; 84 |

Cryptography alone would allow 1,432,000 payments a second on these 608 cores, at 70 µs for each hop. The load was 19,500, and a hop took 1,017 µs.

| ms | sender's queue | earlier attempts | computing | disk | network | waiting for a write | for a node to run | total |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| typical payment | 2 | 0 | 3 | 10 | 16 | 1 | 6 | 40 |
| slowest 1% | 172 | 89 | 14 | 106 | 146 | 11 | 195 | 743 |

**Why the last were last.** The two machines with the most slow payments had one core, of which 26 and 27% were stolen, and six threads waiting for it. The busiest senders on one core waited for it 29 to 58% of the time.
The kernel took twice the time of the nodes' own code. The network is a tunnel that runs on the same cores, so the 24 packets for each hop count both the inner and the outer ones. We infer that from the interfaces, and did not trace it.

Only 27 machines were busy enough to start a host daemon. With ten nodes on a machine, a trunk would carry about one channel, so it could batch little.

**Wrong guess.** We had expected the busiest nodes to be the limit, and gave each its own machine with four cores. The limit was ten ordinary nodes on one contended core.

Stolen time of each machine under attack, in percent, from the first to the last. The median is 6, the 90th percentile 27 and the maximum 63:

```text
18 27 26 6 0 63 49 30 57 41 23 14 54 42 42 17 58 26 50 42 46 37 27 52 1 48 6 48 41 31 3 16 48 33 12 1 50 23 28 41 39 41 29 10 8 38 25 29 15 15 1 25 12
16 46 39 24 15 28 23 13 12 15 8 37 20 13 41 16 51 19 33 16 41 17 22 14 9 6 21 31 29 53 19 23 5 18 16 3 17 10 7 33 9 23 14 44 4 25 5 15 2 6 16 6 8 14
23 2 36 6 11 7 2 4 2 26 1 14 7 4 10 21 4 14 0 11 19 23 3 0 6 10 11 12 0 1 5 12 2 5 10 6 10 8 16 12 3 3 10 1 1 5 1 12 5 21 12 1 3 19 15 15 2 7 2 5 18
26 15 9 5 5 1 13 7 12 1 23 17 1 9 16 1 30 6 2 8 9 1 13 6 11 8 4 6 1 15 12 8 21 2 7 15 12 0 4 2 6 6 3 4 14 45 3 1 2 1 7 1 3 2 9 15 2 13 16 8 2 1 2 1 7
25 7 1 8 8 3 5 3 4 8 10 1 5 15 1 3 1 12 2 1 9 24 7 0 3 25 2 2 2 1 15 10 7 6 7 5 3 10 9 2 15 1 29 1 3 7 2 4 6 5 0 8 6 1 5 14 1 13 1 13 1 13 3 1 3 13 8
4 4 5 1 5 12 7 3 8 15 1 2 0 6 17 2 2 0 8 9 9 4 1 23 13 0 0 7 9 8 1 1 6 3 5 8 14 4 1 4 0 7 12 0 1 4 3 4 2 5 0 14 4 1 3 13 32 0 2 5 20 0 11 1 4 7 0 1 5
3 6 11 1 4 1 0 4 8 1 0 3 8 10 5 1 2 1 14 1 2 0 3 1 5 1 6 1 10 5 0 4 0 10 1 11 9 0 3 7 1 1 8 0 7 2 2 1 8 1 14 2 4 10 0 6 5 0 5 5 1 2 0 9 3 0 2 6 1 6 7
1 1 5 1 2 3 6 3 2 4 0 8 0 2 0 0 1 5 0 3 7 2 0 1 5 6 11 2 0 2 0 8 10 3 30 0 1 21 1 4 1 2 11 2 2 33 16 2 8 7 10 6 5 19 0 10 0 15 21 11
```
