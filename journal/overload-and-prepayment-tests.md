# Attacks on overload control, prepayments and slow-peer avoidance

A model tester that wrote none of these rules tried them in the simulator, and on real processes of a busy machine.

## Bursts

One pipeline pays over A-B-C at 1 s ticks, and a proxy shapes both links. The figures are settled payments, of single runs.

| payments | links | `c55bb2d` | before | after |
| ---: | --- | ---: | ---: | ---: |
| 1,000 | loopback | 1,000 | 1,000 | |
| 1,000 | round trips of 300 ms; a receiver that runs a tenth of the time | 421; 422 | 1,000; 1,000 | |
| 1,000 | 512 kbit/s | 432 | 558 | 1,000, with a kill of the sender |
| 300 | 256 kbit/s and 300 ms | 300 | 251 | 290 |
| 400 | 128 kbit/s | 260 | 126, 161 | 170 |
| 4,000 | loopback | 3,392, 3,659 | 1,878 | 4,000 |
| 10,000 | loopback | 8,197, 9,674 | 4,666 | 10,000 |
| 100 a second for 10 s | B is paused meanwhile | 210 | 139 | 1,000 |

| cause | fix |
| --- | --- |
| A queue that was getting shorter still failed its tail after 10 s | Up to 60 s while it drains |
| The start budget doubled past the channel's slots, and each refusal started another payment. The release read only 128 requests in a cycle | A payment of a burst tries a full channel again |
| One refused request failed all payments that had waited 1.5 s | Only an overflow of 1.5 s, or a general overload, does |
| Queued payments started while their first hop did not answer, and had no route | They wait, until 10 s after their request |

At 128 kbit/s the first 32 adds outlast `peer_timeout_ms`, and the release still settles more. Three kills of a sender with a queue changed no result, and the repeated keys paid each invoice once.

**The cost.** `experiment overload --nodes 40` ran side by side with and without the fixes, on the same three cores. Each row is one run, and the first two precede the last limits on the 60 s.

| goodput at 5 to 6 times the peak, without; with | success from 3 s after twice the peak | after five times |
| --- | --- | --- |
| 62%; 69% | 99.98%; 97.9% | 72%; 79% |
| 68%; 69% | 100%; 98.0% | 95%; 90% |
| 78%; 94% | 98.9%; 97.7% | 88%; 92% |

More payments settle at twice the peak, later, and the recovery from it loses one or two points. The guess that the 60 s cause this was not confirmed: limiting them changed little, and cost 10 payments of the burst of 300.
A fourth run recovered to 99.8% and 61% with all fixes, to 100% and 71% without the expiry of slow receivers, and to 99.9% and 64% without the wait for the first hop.
The expiry is thus the first suspect. No run was on an idle machine.

## False reports

Simulated. A receiver stayed slow until its next prompt payment. One cheating receiver therefore failed 21 of 40 payments to receivers that had each had one slow payment 10 minutes earlier.
The mark now expires after 5 s, and none fails.

Many cheating receivers still fill the first lane's limit of one payment (K360). With half of a sender's payments, 64 of them failed 46 of 300 others, and 171 since their marks expire.
Sixteen that clear their marks with prompt payments fail 9 of 60 either way. A lane for receivers that were recently prompt would protect regular ones. It was not built.

## Prepayments

| attack, simulated | result |
| --- | --- |
| 300 seeds with binding fee limits, parts, parallel channels, crashes and pauses | No payment exceeded its limit, and the upfront fees paid equalled those earned. The campaign's fee limits never bind |
| Two free forwarders before one that quotes | The raise against theft doubled the fee, and no route cost counted it. That raise was removed |
| The only forwarder refuses two prepaid attempts, and then forwards | The payer pays 3,311 msat for 2,222. With another route it works once |
| A receiver answers each part with `parts_timeout` | Eight attempts prepaid. Now three do |
| `ignored-fulfills`, three new seeds | Newcomers keep 3.3% for about 60,000 msat, without any prepayment. Infrequent victims kept as little as 75.5%, for less than the revenue denied |

## Changed checks

By reading, "timely resolution" excuses a subset of its former cases, and the test at 64 kbit/s now allows no registration where it allowed a tenth of the fees.
The storage test covers its first round again. It counts written bytes there, and also bounds the files' lengths.
