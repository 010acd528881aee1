# Held liquidity, and reputation by peer

Figures are simulated success in percent unless they say otherwise.

## Problem

Four faults were seen on real processes with the settings of `init`.

- A reopened channel had no reputation and no demand, so it had no reserve. A stranger held 99.99% of it, and 0 of 2,581 payments settled.
- Three holds of 15 minutes took 56% of a busy channel. Its customers used up the rest, and 0 of 1,361 payments then settled. The reserve
  was at most 45% of the balance, however much the customers were expected to pay before the holds expired.
- No alert looked at liquidity, `explain` asked for more balance, and an alert kept its first kind for as long as any attack went on.
- Limits existed only for named peers, and for no expiry below the protocol's.

## Reputation by peer

| option | decision |
| --- | --- |
| Move a score to the next channel at a close | Rejected on paper: an operator often opens the new channel first |
| Copy the score to each new channel | Rejected on paper: 16 channels would lock the same reputation 16 times |
| Key scores by node id | Rejected on paper: stored grants and log events have only channel ids, and a pair's key would have 64 bytes |
| Key scores by the peer's first channel id | Kept |

No stored type changes. The map omits first channels, so it is empty on a node that has had one channel with each peer. Scores that an
earlier version stored by channel are merged while the links load. Pending collateral and allowance count by peer too, and closing a channel no
longer clears a penalty. The cost is that each parallel channel assumes the peer's whole demand and usual load. We did not measure that:
the suite's target never has a parallel channel.

## The hold limit

| option | decision |
| --- | --- |
| Reserve the whole demand against every HTLC | Rejected on paper: a busy channel would refuse every large payment |
| The same for long expiries, from the gross demand | Rejected on paper: a busy channel that stays balanced would refuse every swap |
| Net flow from the balance's decline | Rejected on paper: a reopening or one refill turns the rule off |
| Only lower the general limit | Rejected on paper: a peer that holds the HTLCs itself ignores prices, and the congestion bucket gives it 55% again |
| Only a hard limit | Rejected on paper: a jam at that limit would refuse every honest payment with a long route |
| Both, for expiries over 500 ticks, with the net flow from the two directions' reputation | Kept |

It needs no new state, and an HTLC with a default expiry pays one comparison. Its two constants are the first values tried. It leaves out the
demand's safety factor and needs more than 20 payments, so that a few swaps do not refuse the next one.

Victims without and with the rule, in one binary. These are all the runs, of 70, in which they moved by over one point. The other cases were
`init-large-htlcs`, `init-hold-at-peer`, `liquidity-jam-1x`, `slow-jam-with-swaps` and four peacetime cases, whose 30 runs did not change.

| case | topology, seed | without | with |
| --- | --- | ---: | ---: |
| `init-hold-at-peer-1x` | hub-heavy, 1 and 2 | 52.9, 2.3 | 99.6, 100 |
| `init-hold-at-peer-1x` | `ln_50`, 1 and 2 | 5.1, 0.9 | **3.6**, 3.4 |
| `init-large-htlcs-1x` | `ln_50`, 1 and 2 | 96.3, 97.4 | 100, 99.4 |
| `init-long-holds` | `ln_slow_jam`, 3 | 84.5 | 85.7 |
| `init-infrequent` | `ln_slow_jam`, 3 and 4 | 86.6, 96.5 | **74.7, 90.8** |

We did not expect the last row. Our untested explanation is that the attacker's large HTLCs are refused, and its smaller ones then take more of the 15 slots.

Random payments of 10,000, 100,000 and 1,000,000 sat on 2,000 nodes of the Lightning graph of 2021 settled 451, 181 and 65 times of 500 under `none`, and
the same under the final policy. With another seed both settled 444, 184 and 60.

## Unseen seeds

The whole suite on five topologies. We did not run the earlier version on the new seeds, so the columns differ in their seeds too, and small
differences mean nothing.

| runs that miss their goal | before, seeds 701 to 705 | after, seeds 1101 to 1103 |
| --- | ---: | ---: |
| Unpaid jams, under 90% | 59 of 1,025 | 32 of 615 |
| Prepayment up to 1x, under 90% | 129 of 900 | 71 of 540 |
| Of those, `init-hold-at-peer-1x` | 22 of 25 | 2 of 15 |
| Peacetime, over 0.5 points under `none` | 58 of 325 | 33 of 195 |

We repeated the worst run of seven cases without the hold limit. Five did not change, among them `114-slots-sink-1x` on `ln_50` 1101, whose 41.0
we have not diagnosed. `init-hold-at-peer-1x` had 2.1 in place of 3.8, and `init-infrequent` on `ln_slow_jam` **94.8 in place of 90.2**.

## Alerts and limits

- A flood and a jam are separate incidents, because they rank their sources differently. Congestion and held HTLCs are one jam, so its kind changes.
- `balance_held` is recorded with the refusal. Joining `explain` with the alerts would lose it at a restart. A channel is scanned at most
  every 250 ms, and the sender still sees `insufficient_balance`.
- A peer is new by its settled forwards, not by its channel's age, because waiting costs an attacker nothing.
- Both new limits are off by default. `peacetime-burst` has 400 HTLCs pending to a newcomer, so any limit that stops a jam refuses it. The
  longest hold invoice needs 2,440 of the protocol's 2,500 ticks.

## Still open

- A hold still costs only its upfront fee. A stranger can hold 55% of a balance for 500 ticks, and 10% for 2,500.
- A peer without any customer has no reserve, because an idle channel must forward its whole balance. Only the alert covers it.
- Payments in the other direction offset the outflow by their count, so an attacker can buy the limit away.
- An unendorsed hold does not lower its sender's standing. The incoming peer may be an honest relay that did not endorse it.
