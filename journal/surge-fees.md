# Surge fees

Not in the product. The prototype is [a patch](surge-fees.patch) against commit `e57b136`.

## Problem

`headroom` protects regular customers, but a jam pays only the flat upfront fee. The goal was that the cheapest jam which pushes an honest
group under 90% costs 100 times as much, with no loss in peacetime.

## Design

A forwarder refuses an HTLC beyond the general limit with `surge_fee_required`, and the sender repeats the attempt with 100 times that hop's
upfront fee, which by default is one success fee. We chose a fixed multiple over a curve. The quote then has no amount, so it cannot rise
before the retry or be inflated, and the ceiling follows from the published policy, whose stored format does not change. We did not try a curve.

| mode | who pays |
| --- | --- |
| `congestion` | The congestion bucket, which keeps its price in reputation |
| `replaces-price` | The congestion bucket, in place of that price |
| `reserve` | The congestion and the protected bucket |

## Results

One simulation for each figure: hub-heavy with seed 1201, then hubless with seed 1202. Nothing was tuned. Cost is a multiple of the same attack's
cost without surge fees, and the other figures are percent.

| case | figure | off | `congestion` | `replaces-price` | `reserve` |
| --- | --- | --- | --- | --- | --- |
| `peacetime-30-slots` | Success | 100, 99.7 | 100, 99.7 | 100, 99.7 | 100, 99.7 |
| | Upfront part of honest fees | 1.0, 1.1 | 3.5, 4.1 | 3.5, 4.0 | 15.6, 19.9 |
| `peacetime-infrequent` | Success | 82.0, 84.1 | 82.7, 85.4 | 89.0, 91.0 | 82.9, 84.4 |
| | Upfront part of honest fees | 1.3, 1.3 | 6.7, 8.9 | 5.9, 7.3 | 10.9, 15.2 |
| `infrequent-30-slots`, paying | Victims | 60.3, 77.1 | 62.3, 73.1 | 36.5, 58.6 | 60.5, 73.7 |
| | Cost | 1 | 4.7, 36 | 1.1, 1.7 | 4.6, 36 |
| The same, not paying, at a cost of 1 | Victims | 60.3, 77.1 | 82.6, 87.3 | 80.9, 85.4 | 83.0, 87.4 |
| `quick-jam`, paying | Unendorsed success | 100, 100 | 100, 100 | 25.0, 40.0 | 100, 100 |
| | Cost | 1 | 6.7, 27 | 2.1, 20 | 6.7, 27 |
| `hold-at-peer`, paying | Unendorsed success | 3.3, 5.0 | 3.3, 5.0 | 3.3, 5.0 | 3.3, 5.0 |
| | Cost | 1 | 2.1, 3.2 | 2.1, 3.2 | 2.1, 3.2 |
| The same, not paying, at a cost of 1 | Unendorsed success | 3.3, 5.0 | 100, 100 | 100, 100 | 100, 100 |
| `busy-30-slots-sink`, which is free | Victims | 93.7, 88.6 | 93.7, 88.0 | 93.4, 87.8 | 94.1, 87.1 |

These attackers do not minimize their cost. They also pay the flat fee on every refused jam, so a frugal attacker's multiples would be higher.

## Decision

No mode raised the cost of the cheapest jam under 90%: the sink stays free, and an attacker that declines every quote still leaves infrequent
customers 81 to 87%. Honest payers on a busy small channel pay more without any attack. `congestion` is the mode to continue with, because an attacker
must either pay more or do less damage. It lacks a sender's limit, fee limits and route costs that include it, the audit's rules, a
defence against a node that always quotes, and runs on real processes.

## Wrong guesses

- Money in place of reputation gains 7 points in peacetime, but loses 18 to 24 under attack. On 30 slots the congestion bucket has nine, so a slow jam
  buys it with a few fees.
- Charging the protected bucket too gains nothing against these jams, which are unfunded. We did not run prepaid ones.
- In the first runs, a payment with a given route did not repeat its attempt. `peacetime-30-slots` then fell to 89 to 90% in `congestion`. That is what
  senders without surge fees would see.

The patch has since grown to surge fees with a simpler default policy. In a simulated sample the cheapest jam cost 138 times
that under `upfront-only`, but four cases got worse: `peacetime-burst` 93%, `busy-30-slots` 72%, `staged-liquidity-1x` 81% and
`long-attack-30-slots-1x` 52%, from at least 96%. It has had no review, and is not applied. Its base is `8043ee1`.
