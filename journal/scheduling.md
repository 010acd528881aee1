# Scheduling 5,000 nodes on 32 cores

## Problem

With the whole mission, the cores are 90% busy and the p99 is 760 ms. The mean wait for a core is 2.5 ms for each wake-up, but a typical payment waits 19 ms at each step.

**Question for a borrowed machine.** The development machine is busy with builds. On 32 idle cores, which weights, time slices and core subsets keep the latency low at 90%, and why do cores stay idle?
