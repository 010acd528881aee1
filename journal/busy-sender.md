# One node that sends or receives at a high rate

## Problem

One sender settled 4,000 payments a second over five hops, because its driver thread did all the work. The goal is 15,000 on 8 cores,
without slowing its forwards, and 20,000 for one receiver.

After the [vector code](vector-cryptography.md), a payment took 117 µs of the sender's thread at 8,000 a second
(`experiment busy-sender --no-host-daemon --node-setting worker_threads=0`, sampled with `perf`). 52 µs were key agreements and
about 11 the onion's hashing. The route search took under 1 µs with its cache. A receiver took 41 µs.

## Options

| option | verdict |
| --- | --- |
| Peel an update's onions in one batch | Kept. With full batches a forwarder's key agreement takes 3 µs instead of 13 |
| Plan on the driver, build the onion in a job, and offer the HTLC when it returns | Kept. The driver never waits, and a job fills all eight lanes: 31 µs for five hops instead of 51 |
| Search on the workers too | Not built. It is small with the cache, and must see the attempts in flight |
| Fork and join within a cycle | Not built. The driver would wait for a preempted worker, and so would its forwards |
| A stock of precomputed key agreements for each onion key | Not built. The switch would not change, but a restored snapshot of the memory would repeat ephemeral keys |

## Design

Nothing about a job is stored, and its result is only a proposal. The switch repeats the checks that precede an attempt, and plans
again on its own thread if the plan is over 250 ms old, if the payment has become the leg of a swap, or if the first channel refuses it.
So a job can delay a payment, and cannot change what happens to it. With 512 attempts waiting, the switch builds further onions itself.

The driver enables jobs above 200 payments in 100 ms. They run on tokio's blocking threads, which start on demand and exit when idle,
so a lightly loaded node has no further thread and no further wake-up. One campaign seed in eight runs with jobs.

The first version gave each job 24 attempts. A thread finishes at most one job in a cycle, and a cycle takes in 128 payments, so the limit of 512 was
reached and the driver built most onions again. Jobs now divide the waiting attempts among the idle threads, and the driver took 51 µs for each payment instead of 81.

## Result

One run each, on 8 cores of an otherwise idle 32-core machine, for 5 s. **The sender misses its goal**, and its forwards slow down.

| experiment | goodput | settled | p99 of its forwards |
| --- | ---: | ---: | ---: |
| `busy-sender`, 15,000 a second offered | 5,162 | 78% | 266 ms |
| with `--count 8` | 7,610 | 100% | 281 ms |
| both again, with `--no-host-daemon --node-setting batch_interval_ms=0` | 5,232; 7,098 | 82%; 100% | 320; 249 ms |
| `busy-receiver`, 20,000 a second offered; the launcher gives it workers and a host daemon | 19,781 | 100% | 112 ms |
| without the daemon, and with `worker_threads=0`, which is the default for its 10 channels | 8,776 | 50% | 403 ms |

That machine [lacks AVX-512 IFMA](lean-path.md#the-result), judging by its unit costs. On one that has it, beside other work, the third row's first command gave 10,632, and an earlier commit gave 17,219 for the last row. A hop took about half
the CPU time there. The sender's failures were all `channel_congested`: two channels have 966 slots, which at 15,000 payments
a second allow 64 ms for five hops and the settle. A receiver still gets no workers by its load.

## The second round

A receiver now gets [workers by its load](workers-by-load.md). Profiles of the sender showed five further causes. Their fixes were timed only together.

| cause | evidence | change |
| --- | --- | --- |
| The host daemon paused each of the ten wake-ups of a payment for up to 20 ms | p50 351 ms, with half of the payments refused for their slots | A node with 16 KiB of input wakes at once, and a daemon thread with under 32 nodes cycles four times as often |
| A job's result waited behind the API calls, so the limit of 512 was reached | The driver spent about 45 of its 165 µs for each payment on onions | The result is an input, which precedes the calls |
| A refused plan built a second onion on the driver, to be refused again | The same | A new plan with the same hops takes the first refusal |
| Each plan summed every own channel's HTLCs, and searched the proof for each staged removal | 16 µs | A link caches both sums |
| With many receivers the route cache misses | In the global scenario, a sender's driver took 180 µs for each payment, while seven workers idled | A job searches first |

The search was at first left on the driver because it must see the attempts in flight. A job now searches a copy of the router that is at most 10 ms old. The router rates
that path again with all that it has learned since, and searches itself if the cost has risen by more than half a hop. Retries, probes and parts stay on the driver.
**This has not been timed on a large graph.** The campaign's seeds with jobs exercise it.

**The sender still misses its goal.** On a Zen 3 it settles 7,000 a second with a p99 of 60 ms, and its forwards then take 39 ms instead of 7. Offered 15,000, it settles 5,557, or 8,943 over
eight channels, in a release build. Goodput thus falls past the limit. The likely cause, not profiled there: with 512 attempts waiting for jobs, the driver builds each further onion itself, for 170 µs.
Such payments should wait instead. No idle machine with IFMA was available.

Without IFMA the goal is out of reach on 8 cores. A payment's ten ladders and five public keys take 260 µs there, which at 15,000 a second is 3.9 cores. That leaves 55 µs for everything
else in each hop, including the sender, the receiver and the load generator.

## The third round: no collapse

**Problem.** At 20,000 nodes [the busiest sender fell minutes behind](full-size-features.md#the-busiest-sender-fell-minutes-behind). The same happened on one machine: offered 15,000 payments
a second, `c275bbb5` settled about 1,200, and its forwards took seconds. Each cause made the driver do more for a payment once it was behind.

| cause | change |
| --- | --- |
| Retries, exact searches and splits ran on the driver. So did any search whose proposal had become half a hop dearer, which the load of a long queue always caused | Every search is deferred. An outdated answer is searched again in a job |
| With 512 attempts in jobs, or with a plan older than 250 ms, the driver built the onion | The API calls wait instead. An old plan goes to a job again, and may then be twice as old |
| Jobs started at 2,000 new payments a second, whatever those cost | The switch counts attempts and searches, by the size of the graph |
| Each new session and each heartbeat woke every delayed payment | At most 4,000 are woken in a second |
| A payment whose channel was full built an onion, was refused, and polled. That was about three onions for each settled payment | It waits for a slot, in order, before its onion |
| Forwarders refuse one sender the last slots of a channel, so a fifth of the payments needed a second attempt | A burst takes four fifths of the slots. Under 2% then need one |
| glibc took 19% of the driver | [A depot of blocks](serial-path.md#the-second-round) |

| option for the searches | verdict |
| --- | --- |
| Move the whole planning to a job | Not built. It reads and changes the payment, the links and the windows, and three features are still changing it |
| A function that predicts the searches of a plan | The earlier design, for the first search only. It would have to repeat every branch of the planner |
| **The router records the search that it would run, and the switch plans again with the answer** | Kept. The planner has three early returns and is otherwise the same with and without jobs. A split takes a second round trip |
| One queue for all searches | Not built. A few splits of milliseconds would delay every payment |
| Refuse requests while the jobs are behind | Not built. A payer that submits a large batch at once would lose most of it |

The planner replays at most eight answers for an attempt, and then searches itself. Without that, a difference between the copy and the router could repeat forever.

**What failed.** A split must know of the failure that caused it, so at first each split took a new copy of the router. In the simulator, on 20,000 nodes, we gave the busiest sender 6,000 payments a second for 4 s, and made
a fifth of them 100 times larger, which soon emptied its channels. Planning took 11.0 s of the driver without jobs. With jobs it took 0.6 s, and the copies another 6.8 s, mostly for an allocation
in each entry of the learned liquidity. A copy now allocates only its tables, and a split needs a new one only after a failure. The driver then took 0.9 s in all, and the workers 10. With the usual amounts, planning took 47 µs for each payment without jobs, and 31 with them.

**Result.** `busy-sender` at 15,000 a second for 4 s, in `quick` builds on 8 cores of an idle Zen 3, three runs each. The first two rows alternated, and the third is from another machine of that kind.

| commit | goodput, two routes | p99 of its forwards, ms | goodput, eight routes | p99 of its forwards, ms |
| --- | --- | --- | --- | --- |
| `c275bbb5` | 1,058, 1,436, 1,170 | 3,158 to 10,737, and some failed | 3,605, 2,744, 3,259 | 3,794 to 10,801, and some failed |
| With the deferred searches, the new search, the slot queues and the depot | 7,971, 8,308, 8,632 | 61 to 70 | 8,783, 10,402, 14,430 | 128 to 206 |
| `6c95fbe7`: four fifths of the slots, and a thread reports its onions in jobs of 32 | 9,764, 10,117, 10,970 | 69 to 83 | 10,749, 12,006, 12,738 | 139 to 169 |

The changes of a row were not timed one by one. Jobs of 32 let the five hops work on different attempts at once, where a large job made them work in turn.

**What stands in the way.** With eight routes the 8 cores are 90% busy, and the sender's driver runs for about half of the time. With two, 774 slots allow an HTLC 52 ms at 15,000 a second. The forwards share those cores and the
host daemon's batches. A machine with IFMA needed 60 to 90 µs for a hop where the Zen 3 needs 100 to 135, but was never idle.
