# Cached routes, spreading and refilled channels

## Problem

A search took 49 µs on the mission's graph, and 100 ms on 50,000 nodes if no route met the fee limit, all on the driver's thread.
Parallel channels filled one after another. A payer spent eight attempts on one forwarder's empty parallel channels, repeated all its
attempts towards a full receiver for each payment, and avoided a refilled channel for ten minutes.

## Cache

| Option | Result |
| --- | --- |
| A route for each receiver, dropped at a failure | Not built: the load of the sender's own attempts changes without a failure |
| Keys with a bucket of the amount | Not built: amounts are log-normal, so one receiver needs about six buckets |
| Rate the cached path again, and search if it has become dearer | Chosen. Every penalty reaches it without an invalidation rule. Fees are linear, so a path that was the cheapest for two amounts is so between them |

The mean on the mission's first 100,000 rows fell from 49 to 34 µs. That includes moving the search buffers from each router to the
thread, which helps only where routers share a process, as in that benchmark. Receivers are Zipf-distributed over 5,000 nodes, so most
pairs do not repeat.

## Fee limit

50,000 nodes, 300 payments, mean and p99 in ms, single runs on a loaded machine. All versions find a route for the same number of payments.

| Fee limit, msat | With a route | Before | Lower bound on the fees | And two searches that weight fees more |
| --- | --- | --- | --- | --- |
| 1,000 | 0 | 102, 154 | 0.17, 1.3 | 0.53, 4.0 |
| 5,000 | 112 | 97, 185 | 0.79, 20 | 0.46, 4.3 |
| 10,000 | 198 | 35, 143 | 1.3, 47 | 0.41, 4.9 |

We expected the bound to suffice. But a limit that some route meets leaves most of a hub-heavy graph within reach of both ends.

## Empty channels

Simulated: 200 nodes, 800 payments a second for 90 s, on the generator's capacities without padding. Each cell has the success and the
attempts for each settled payment.

| Version | Zipf | Zipf, a tenth of the capacity | Circulation, a tenth |
| --- | --- | --- | --- |
| Before | 94.26%, 1.073 | 65.06%, 2.280 | 99.87%, 1.040 |
| Retries skip failures of the last 3 s | 94.26%, 1.073 | 65.19%, 1.832 | 99.87%, 1.037 |
| Probes alone | 94.26%, 1.091 | 65.05%, 2.308 | 99.87%, 1.059 |
| Both (chosen) | 94.26%, 1.091 | 65.14%, 1.857 | 99.87%, 1.059 |
| Both, and retries skip failures of 60 s | 94.26%, 1.091 | 65.19%, 1.556 | 99.87%, 1.059 |

The last row saves more attempts, but a payment could then fail for a minute after one of its receiver's channels was refilled. With 3 s,
no payment fails on older knowledge. A hint of the inbound liquidity in the invoice would save the remaining attempts.

Forgetting failures after a few seconds was not built: an infrequent payer would then fail first in every payment, for a saving of as
little as 10 msat. Probes have a budget and a least saving, and cost 2% more attempts here.

## Spreading

Real processes on two cores: eight senders share three parallel channels, with 100 ms of delay on each link, at 1,400 payments a second.

| | Peak HTLCs on the three channels | Attempts, endorsed and unendorsed | p99, ms |
| --- | --- | --- | --- |
| Before | 483, 416, 113 | 1.41, 2.58 | 1,297, 1,504 |
| Own attempts counted, and ties broken by a hash | 345, 348, 342 | 1.00, 1.00 | 1,148, 1,142 |

The cost is quadratic in the share of the slots. A linear one would make a sender pay 8% more in fees to avoid a single HTLC of its own.
