# Near and past the capacity, with many senders

It continues [overload-control.md](overload-control.md). The rules are in [the protocol](../docs/protocol.md#overload).

**Method.** Unless a line says otherwise: an idle 32-core EPYC without IFMA, `--profile quick`, single runs, and four networks of 8 cores or eight of 4 at once.
The mission has seed 205 and 10 s of attack. It is 90 to 94% busy with 850 nodes. Temporary log lines counted each failed attempt.
On a shared machine, equal runs settled anything from 24 to 99%, so those runs only showed mechanisms.

## Why first attempts failed

With 850 nodes and 61% of the victims settled at the first attempt, 3,809 attempts were refused for a *slow* peer and 541 for a stalled one. Congested pairs had about 100 or fewer, and
deadlines, timeouts and registrations none. Prepayment quotes keep the victims at 96% at any load. Lost reputation, a first suspect, was not measured directly.

A busy node waits longer for a core than an idle one: the refused links had mean delays of 80 to 190 ms, and their nodes' medians were 5 to 45. Each refusal costs half a payment and a longer route, and
a probation adds pings for 25 s. The effect feeds itself, so equal runs had either no such refusal or thousands.

Each cell has the victims' first attempts, and the p99 in ms:

| addition to the lateness threshold | 850 nodes | 890 | 920 | 1,062 |
| --- | --- | --- | --- | --- |
| None | 77%; 789 | 64%; 1,738 | 50%; 5,367 | 50%; 8,286 |
| 3 times the routes' mean delay | 94%; 731 | 82%; 1,123 | 67%; 3,050 | 37%; 9,049 |
| 6 times | 95%; 904 | 94%; 1,091 | 71%; 2,111 | 50%; 7,307 |
| 6 times, and longer ping and peer timeouts | 84%; 927 | 78%; 1,182 | 69%; 1,956 | 56%; 7,343 |

The kept rule is as steep as the third row near the capacity, and adds nothing below a mean of 30 ms. A plain multiple would also hide one slow machine among eight (calculated).
A prompt peer can raise its payer's threshold by up to 1.4 s with false reports. A model tester noted that this would hide another peer's stall, so a stall takes at most 500 ms longer to detect.
Repeated delays below that threshold can still be hidden.

**It does not move the load at which the p99 passes 250 ms.** That is about 84% of the CPU there, before any refusal, and what remains is the wait for a core.
Four and sixteen times the scheduling weight for busy nodes, and later pings, gained nothing.

## Failures after the expiry

They were reproduced at 1.5 times the capacity, with a log of the driver's cycles. Cycles with about 1 ms of CPU time took 2 to 4 s, while the ledger answered in tens of ms.
A failure at the expiry needs two cycles, and the mission's delta is 2 s. So **the nodes were not scheduled**, with about 100 runnable threads for each core. They did no other work first.

| option | result |
| --- | --- |
| Smaller batches while a deadline is near | Not built: the batches had at most 12 ms of CPU time |
| Time slices of 100 or 500 µs | Worse; no clear change. Shared machine |
| A lighter host daemon | No better. Shared machine |
| Six nice steps more weight for the nodes | No late failure, but only because the load generator then starves and hides the load |
| **Keep the overload from growing** | Retries now need room in a congested window: 95.9% settled instead of 88.1% with 1,062 nodes, with 1,070 registrations instead of 2,782. Those two runs also differ in the next section's rules |

No rule can act without a core, and jams on given routes obey no window. K3 therefore remains for a machine that is overloaded far enough.

## Receivers that use up the window

A payment to a dead or holding receiver kept its entry for 3 s and never counted as settled, so the window was too small for the others. The congestion could not end either, because payments waited.

An entry now ends when a payment that started 300 ms later has settled without being slow, as in TCP's RACK, and the window grows by the room that it took.
Simulated with a third of the receivers behind a paused node, 266 of 266 other payments settle within 400 ms, against 92. A least window of 16 after a prompt payment keeps that probe possible. Together they end K360.

| option | verdict |
| --- | --- |
| Free the entry at `peer_unavailable` | Built first, and removed. In an overload that failure is common, and each one admitted another payment |
| A window for each receiver | Thousands of windows of one payment limit nothing |
| One lane | 36% goodput at five times the peak with 300 nodes, against 69% |

## Many small senders

`experiment overload --nodes 300` on two cores, at 5.5 to 6.8 times the peak:

| rules | goodput | success from 3 s after twice; five times the peak | late failures |
| --- | ---: | --- | --- |
| A queue of at least 256 | 79% | 76%; 75% | No |
| Shorter queues, six variants | 34 to 52% | 94 to 99.9%; 49 to 84% | Yes |
| A queue of 2 s, and one delay of 600 ms starts a congestion | 64% | 98%; 97% | No |

We infer that the first row kept its goodput only because it had not recovered: its senders were still limited when the next overload began. The start of an overload does the harm, since 300 start budgets exceed the capacity tenfold.
The kept rule needs two such delays, so that one receiver cannot limit the others, and a queue of 3 s. Least windows of 3 to 6 lowered the goodput: a hop costs more in smaller batches.

With 40 nodes, no variant differed from the others by more than equal runs did. In a profile at five times the peak, the excess requests and their invoices took about a quarter of the CPU time, with no part above 4%.

## Bursts on slow links

One pipeline over A-B-C at 1 s ticks, with `testing.link_kbit_per_second` on the shared machine. The figures are settled payments.

| payments; links | `c55bb2d` | before | with the limit from a stall and a ping's answer | and the extended wait after a refusal |
| --- | ---: | ---: | ---: | ---: |
| 300; 256 kbit/s, 300 ms | 172 | 219 | 209 | 300 |
| 400; 128 kbit/s | 400 | 90 | 330 | 400 |
| 200; 64 kbit/s, 100 ms | 128 | 140 | 196 | 200 |

The start budget refills with time, so hundreds of adds were queued before the first fulfill gave the link a limit. The third column also let payments wait 60 s for an unusable first hop.
That kept a sustained overload pending for 31 s in the simulator, and was not needed.

## The kept rules together

[Performance](../docs/performance.md) has the overload experiment at `7b9f8a76`. The violation of one run with 300 nodes was not kept. Those of the variants coincided with failures after the expiry.
Two of three repeated bursts settled whole again, and that at 64 kbit/s settled 196.

These four missions ran at once:

| nodes | settled under attack | victims' first attempts | p99, ms | registrations | late failures |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 850 | 99.9% | 79% | 2,180 | 0 | 0 |
| 890 | 99.3% | 77% | 2,808 | 7 | 0 |
| 1,275 | 85.1% | 58% | 6,857 | 621 | 0 |
| 1,700 | 72.6% | 46% | 13,774 | 3,474 | 13 |

Without the new threshold, 1,275 nodes settled 64.7% with 7,038 registrations and late failures.

**The first two rows do not confirm the gain of the plain multiple of six.** The overloaded neighbours may explain that, or the floor of 30 ms, the slower mean or the bound on stalls.
The next step is to compare those two rules alone, and also with one slow machine. After that, the start of an overload needs a limit on a small sender's payments in flight that does not delay holds.
