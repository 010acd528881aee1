# Admission policy

All figures are simulated victim retention in percent, from `sablewire attacks` on tuning seeds 1 to 3, one run each.
They are few, because builds and runs shared two cores with other work. `b1` is the bridged graph with seed 1, and so on;
`ln_50` and `ln_slow_jam` are the topologies of carlaKC/jam-ln.

[admission-ranks.md](admission-ranks.md) replaced several of the rules below.

## Problem

The starting design passes one headroom downstream and admits while `exposure <= weight * headroom`. In an earlier
model it lost to attackers who buy reputation. We did not implement it, so there is no measured comparison. On paper
it has three defects:

1. Headroom falls after a jam is admitted, so an honest relay's pending exposure is repriced and the relay is refused
   altogether, with every victim behind it.
2. A relay is charged for the holds of every sink behind it, without a bound.
3. Weight is per outgoing peer, so it can be bought on any cheap route.

## Options rejected on paper

- Concave weights alone. A relay's limit is then less than the sum of the limits behind it, and a node cannot tell a
  relay from a sink.
- A limit on the growth of exposure. Sybils behind a relay drain the relay's token bucket.
- Refusing by the incoming channel's share. An attacker who buys on one incoming channel and jams through another
  blocks that channel's victims. It survives only as `pair_limit` in the last fifth of the reserve.
- Surge upfront fees. Senders would need the price before they build the onion.

## Choice

Collateral is priced once, at admission, as a fraction of a channel's fees, and is also the most that a hold can
forfeit. Fractions compose along a route, which removes all three defects. Proportional shares alone let a rich attacker
dilute small receivers, so a second, capped allowance sits beside them.

## Variants

Each row changes one thing against the version at that time.

| change | case | without | with | kept |
| --- | --- | --- | --- | --- |
| Price the slots of own payments | `sink`, ln_slow_jam 2 | 80.1 | 100 | yes |
| | `sink-10x`, ln_slow_jam 2 | 21.0 | 100 | |
| The switch halves its unsettled limit per 512 overdue settles, not per 8 | `withheld-settles`, b2 and ln_50 2 | 80.2, 69.5 | 100, 97.2 | yes |
| A floor on the reputation that a payment earns | `sybils-short-expiry`, `liquidity-jam`, ln_50 3 | 85.4, 96.8 | 100, 100 | yes |
| Raise the passed allowance price as the allowance fills | mean of five cases, ln_50 3 | 93.6 | 93.5 | yes |
| Square-root credit for small payments | the same | 93.5 | 93.5 | yes |
| A settled payment clears negative credit | the same | 93.5 | 93.5 | yes |
| The last three together, after the next change | mean of five other cases, ln_50 3 | 85.8 | 92.5 | |
| Keep allowances behind a relay whose collateral is over 15% locked | `slow-jam-1x`, `sink-1x`, ln_50 3 | 83.7, 84.0 | 98.7, 99.5 | yes |
| | `sink-10x`, b1 and b2 | 82.6, 95.2 | 94.6, 97.6 | |
| | `sybils-short-expiry-10x`, b1 and b2 | 89.6, 83.3 | 90.2, **57.6** | |
| Raise the passed collateral in the last 20% | `sybils-short-expiry-10x`, b2 | 46.9 | 57.6 | yes |

Keeping allowances is a real trade-off. `ALLOWANCE_MARGIN` of 0.7, 1 and 2 gave 62.4, 76.3 and 79.6 on the losing
case, but each put `slow-jam-1x` back at 83.7. We kept 0.5: six channels and 1x is a much cheaper attack than 300
channels and 10x.

Settings, on the first version, as the mean of two 10x Sybil attacks on b1 and b2. None beat the defaults.

| defaults | collateral x3 | collateral /3 | allowance x2 | allowance /2 | `max_credit` 4 | 25% general slots |
| --- | --- | --- | --- | --- | --- | --- |
| 87.9 | 84.3 | 75.6 | 78.4 | 85.3 | 87.7 | 85.6 |

Seeds 101 and 102 then showed the same loss (48.8 in the worst run), so we tried `max_credit` again on the tuning seeds
and lowered it from 25 to 9. Those two seeds are therefore no longer entirely unseen.

| `max_credit` | 25 | 9 | 4 |
| --- | --- | --- | --- |
| `sink-10x`, b1 and b2 | 94.6, 97.6 | 98.1, 100 | 100, 98.9 |
| `sybils-short-expiry-1x` | 97.5, 97.2 | 98.5, 95.9 | 96.3, 93.7 |
| `sybils-short-expiry-10x` | 90.2, 57.6 | 86.7, 70.7 | 87.8, 71.1 |

## Tuning the BOLT policies

`bolt-1280` follows the rules of LDK's resource manager for that draft, with a plain decaying revenue in place of its
smoothed one. `bolt-1071` follows excerpts of its draft and jam-ln's reputation check. Mean of `quick-jam`, `sybils`,
`slow-jam-1x` and `sink-1x` on b1 and b2:

| revenue window, multiplier | 400, 12 | 40, 12 | 8, 60 | 8, 600 |
| --- | --- | --- | --- | --- |
| `bolt-1071` | 28.7 | 51.6 | 64.7 | 80.0 |
| `bolt-1280` | 51.0 | 76.7 | 92.5 | 97.9 |

With 10, 20 and 32 slots per pair, `bolt-1280` gave 98.3, 97.9 and 97.9. A window of 2 ticks was no better than 8.

## Wrong guesses

- We expected the BOLT policies to stay far behind. With the revenue threshold tuned almost away, `bolt-1280` holds most
  rows at 1x. It still loses to holds under the resolution period (77.2 on b2) and refuses large payments in peacetime.
- We expected the bought liquidity jam to be the hard case. It was uneven fees: on ln_50 some honest pairs had almost no
  share of their channel's fees, and lost to unfunded attackers.
- The first slow jam left `none` at 78%: swaps pending during the burst later freed their slots, and a few slots carry
  all the victims. The attacker now refills.
