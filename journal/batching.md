# Batching on busy nodes

## Problem

Group commit forms a batch only from what arrives during a write, about 0.2 ms. At 40 nodes and 1,000 payments a second that left
1.45 writes and 1.05 proofs per hop. An overloaded run of the same scenario cost 391 µs per hop instead of about 500, so larger
batches were worth having without the overload.

Traffic is uneven, so a fixed interval for busy nodes reaches most of it. A Poisson model on each node's measured write rate
predicted 0.75 writes per hop for 10 ms and 0.47 for 20 ms. We then measured 0.74 and 0.47.

## Design

The thread sleeps in the runtime's hook before parking, when all output has been sent. It is not in `epoll_wait` then, so an
arriving message wakes nobody. An asynchronous timer would have kept every wake-up. A node with less than one input per
interval does not sleep, nor does one whose batch had 128 inputs.

40 nodes, 1,000 payments a second, 2 cores, one run each:

| interval | CPU per hop | writes per hop | proofs per hop | median latency | p99 |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 0 | 504 µs | 1.47 | 1.05 | 7 ms | 24 ms |
| 5 ms | 395 µs | 1.06 | 0.91 | 18 ms | 31 ms |
| 10 ms | 406 µs | 0.74 | 0.77 | 42 ms | 69 ms |
| 20 ms | 335 µs | 0.47 | 0.62 | 80 ms | 135 ms |

CPU time varies by about 10% between runs; the counts do not. Routes of six hops would come close to 250 ms at 20 ms, so the
launcher stops at 15.

## Who sets it

| option | verdict |
| --- | --- |
| On for every node | Rejected. A node with its own machine would pay latency for CPU time that nobody needs |
| The node measures its wait for a core | Not built. We expected the wake-up latency of an idle virtual core to look like contention |
| A setting, which the launcher derives from the scenario's peak rate and the cores | Chosen |

## Removals that share a write

A settle waits for the next add on its channel. Letting every write take all waiting settles lowered the writes from 1.49 to 1.36
per hop, but raised the proofs from 1.05 to 1.50, and CPU per hop from 486 to 567 µs. It now applies only to channels with at most
one add in 400 ms: 1.46 writes and 1.05 proofs, a gain within the noise at 40 nodes.

## Priorities

With 3,000 nodes in memory, median latency was 3.3 s although 17% of the CPU was idle and no sender limited its window. The
profile showed the load generator with 0.9 cores, where it needed 2: the scheduler gives its threads the same share as a leaf
node. The launcher now raises the nice value of each node by its expected traffic. We did not repeat that run; 2,500 nodes
then had a median of 55 to 63 ms.
