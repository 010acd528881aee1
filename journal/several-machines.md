# The full load on several machines

## Question

The 5,000-node mission does not fit one 32-core machine (see [cpu-per-hop.md](cpu-per-hop.md)): it needs about 150,000
durable writes a second from a disk that gives about 28,000, and even with the data in memory it needs more than 50 cores.
How many machines carry it with every promise held?

Estimate before the run: 95,000 hops/s at 800 µs are 76 cores, plus the network. At most 10,000 writes/s per disk, for low
latency, means 15 machines. So 16 to 24 machines of 8 cores.

## Answer

| machines of 8 cores | scenario | honest success | p99 under attack | busy |
| ---: | --- | ---: | ---: | --- |
| 20 | full rate, 22 s, 400-tick jams | 99.9% | 942 ms | 71 to 84% |
| 28 | the whole mission | 99.9% | 137 ms | 54 to 67% on three sampled machines |

Both held every promise, but only the second meets the 250 ms condition. We tried no size in between. The estimate was low
because the virtual network between the machines ran in user space and took about 1.3 of each machine's 8 cores, which the
figure for CPU per hop does not include.

## Second question

Batching and fixed code addresses lowered CPU per hop from about 850 to between 500 and 660 µs, and writes per hop from 1.57 to
about 1. One 32-core machine with shared logs is full at 2,000 to 2,500 nodes. How few machines carry the mission now, and
does the p99 stay under 500 ms at full size when the busiest hub is killed?

Estimate: 57 cores for the nodes and 1.3 for each machine's network, at 80% busy, are 12 machines of 8 cores.

| machines of 8 cores | scenario | honest success | p99 under attack | CPU per hop |
| ---: | --- | ---: | ---: | ---: |
| 12 | full rate, 19 s, 400-tick jams | 98.5% | 2,556 ms | 540 µs |
| 14 | the same | 99.8% | 758 ms | 567 µs |
| 16 | the whole mission | 99.9% | 519 ms | 617 µs |
| 20 | the whole mission | 99.9% | 182 ms | 635 µs |

The estimate was low again. On 20 machines our processes used 3.3 cores of each, yet most had only 15% to 35% idle time, and the
host took up to 12%. The rest is mainly the virtual network, which we did not measure separately. The p99 follows the slowest machine.
We did not try 17 to 19. With the busiest hub killed, the p99 on 20 machines was 229 ms.

## Third question

Version 0.2.0 aborts a peer connection after 2.5 s without an acknowledgement, and makes each node acquire itself at the ledger
before it connects to a peer. Loopback exercises neither under loss or at full size. Does the mission still hold on 20 machines?
It has not been run.
