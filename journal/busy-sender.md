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
