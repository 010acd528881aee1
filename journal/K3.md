# K3: nodes without a fault fail HTLCs after their expiry

**Found by** the runs of [overload](overload.md), and by a model tester with `experiment random-faults --seed 4203 --host-daemon
--host-fault-interval-ms 7000 --count 1 --duration-ms 30000` on 2 cores. **Diagnosed, and not fixed.**

A forwarder may not fail an HTLC before the outgoing one has expired. It then has one expiry delta, here 80 ticks of 25 ms, to ask the
ledger and to store its release. The runs below used a release build of `86c93d4` and 200 nodes. An observer read each thread's
`schedstat` every 100 ms, and in most runs each node's HTLCs every 2 s.

| cores | daemon faults | storage | late failures | where the 2 s went |
| --- | --- | --- | --- | --- |
| 2 | No | tmpfs | 0 | |
| 2 | Yes | tmpfs | 0, 0 | |
| 2 | Yes | A disk shared by 3 runs | 0, 177 | A kill "of 300 ms" kept a hub from its daemon for 2.8 to 3.9 s. One such outage ended at 52.9 s, that hub's held HTLCs expired from 52 to 53.5 s, and all seven counters rose at the next reading |
| 2 | Yes | A disk shared by 11 runs | 1,779, 1,790 | One restart of the daemon took 15 s |
| 1 | Yes | tmpfs | 1,824 | Outages of up to 7 s, and the run queue |
| 1, at 4,000 payments/s | No | tmpfs | 1,271 | The run queue |

In the last run, 334 late forwards could be matched with their expiry. From the outgoing expiry to the failure, their nodes were runnable but
not running for a median of 99% of the time, and for at least 73%. Single waits reached 2.3 s. The median failure was 1.2 s late.

Both causes are K4: a process that cannot run or cannot write for an expiry delta cannot fail an HTLC within it, and failing it earlier would
risk the amount. No run showed a node that had the CPU and its log, and was late. No change to the node was tried. The default delta with ticks of 1 s
is 40 s. The audit still reports these failures, since they break promise 2.
