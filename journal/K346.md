# K346: jams that settle slowly shut out infrequent customers

**Fixed,** apart from the first seconds and [K351](K351.md). [The fix](#the-fix) came after the options below, each of which made another case worse or was bypassed.

Figures are the victims' retention in percent, and simulated unless marked. Letters name the options of [K346-variants.patch](K346-variants.patch).

## The attack

`infrequent-settling-jam-1x` has 483 slots. An unfunded pair holds 40% of them. Then 20 prepaid senders offer 20 prepaid receivers 660 HTLCs of 10 sat a second,
which settle after 950 ms. The table has the mean and the worst of hub-heavy 7302, hubless 7301 and bridged 7303, with attacks of 15 s.

| attack | mean / worst |
| --- | --- |
| As above, at ticks of 25 ms | 35 / 23 |
| At ticks of 1 s | 36 / 26 |
| Holds of 400, 1,100, 2,000 and 4,000 ms, with the same offered load | 22 / 13, 40 / 30, 60 / 43, 70 / 56 |
| Without the first stage | 71 / 49 |
| Without prepayment | 94 / 90 |
| The same jams fail instead of settling | 93 / 84 |

The attack pays all nodes on its routes 21 to 31 times the target's honest revenue before the attack.

**Real processes.** With hub-heavy seed 2, 450 jams a second for 20 s, 704 nodes on 4 busy cores and one run, victims kept 22.5% (156 of 692), against 31% in the simulator.
The audit's other promises held. Honest failures were `channel_congested`, apart from the planned rejections. We did not extract the refusing rule from that run.

## Cause

In a trace of hub-heavy seed 2 over 40 s, `collateral` refused 1,093 HTLCs above 100 sat, and `pair_limit` 165. With 410 to 460 slots in use, a refused customer's allowance price
was about 2.5 to 8.5 against an allowance of 2 to 4, and its collateral exceeded its receiver's reputation. The policy lets the attacker fill the channel that far for three reasons:

1. **Any fulfill resets a stall.** A receiver that settles a steady stream never stalls, however long it holds each HTLC, so it pays the customers' prices. This is the main cause.
   The backlog factor, which no fulfill resets, is only about 1.5 for the dozen HTLCs of each receiver.
2. **A fulfill within the resolution period forfeits nothing**, while a failure does from a quarter of it. The same allowance and collateral are reused each second.
3. **The jams become the usual load.** Each counts in the mean hold with the square of `(50 ms + 4 * mean_hold) / hold`, whatever its amount, so each raises the weight of the next.
   In the trace, the mean hold went from 5 to 620 ms within 17 s, and the usual load from 1 to 143 slots. That lowers the general limit, and disables the stall and the backlog.

So 950 ms is not special: shorter holds do more damage, and only cost more fees.

## Options

We chose them on seeds 1 to 3. These first figures are of hub-heavy 2 and hubless 1, with attacks of 20 to 40 s, where the unchanged policy keeps 22 to 59.

| option | result | why it lost |
| --- | --- | --- |
| A: all traffic means count by amount | 39, 61 | `peacetime-infrequent` loses up to 4.7 points, because the usual load is undercounted |
| C: a slow fulfill resets no stall. K: only if it is endorsed | With N, 93, 88 and 92, 88 | With a prompt 10 sat payment beside each jam, C with N keeps 26, 50 |
| R: nor does a fulfill under 1/16 of the typical amount | With N and K, 93, 88 beside those payments | 12, 10 if jams and payments have 2,000 sat |
| E: a fulfill has a failure's grace period. Z: only the usual hold | 65 to 83 | 32 to 64 at ticks of 1 s, where a short hold forfeits almost nothing |
| B: four times the backlog factor | With N, 93, 83 | Fails the test of [K335](K335.md) |
| Q and F: the mean hold counts by the squared amount weight, and all means by the fourth power of promptness | With B and U, 94, 85 against jams of 2,000 sat | With C, `peacetime-infrequent` loses 0.9 points in one run |

Four combinations then ran on the three seeds of the first table: 13 peacetime cases and 25 jams, most at both tick lengths. Cells are means at 25 ms / 1 s.

- N: the mean hold counts by amount. W: so does an unusually slow payment in the usual load.
- I: the backlog's divisor is `2 + 8 * usual_slots`. U: the backlog also multiplies the allowance price, which leaves one stall factor.
- [K346.patch](K346.patch) is N, W, U and a divisor of `2 + 9 * usual_slots`. With 8, the test of K335 fails.

| case | unchanged | NW | NKW | NIW | K346.patch |
| --- | --- | --- | --- | --- | --- |
| `infrequent-settling-jam-1x` | 34.5 / 36.4 | 40.9 / 43.8 | 83.0 / 83.3 | 68.6 / 71.3 | 70.5 / 72.8 |
| With a prompt payment beside each jam, 25 ms | 38.5 | | **40.3** | | 73.0 |
| Holds of 400, 1,100, 2,000 and 4,000 ms, 25 ms | 22, 40, 60, 70 | | 81, 86, 88, 90 | | 71, 74, 73, 79 |
| `infrequent-slots-1x` | 99.7 / 85.4 | 99.7 / 85.4 | 99.7 / 85.4 | 99.7 / **82.0** | **96.0 / 76.0** |
| `infrequent-base-fees-1x` | 94.7 / 78.7 | 94.9 / 78.4 | 94.5 / 77.2 | 94.0 / 76.5 | **92.9 / 73.1** |
| `30-slots-10x` | 91.8 / 88.8 | **89.6** / 88.2 | **89.7** / 87.5 | **89.6** / 88.2 | **89.6** / 88.2 |
| `forged-prices-1x`, 1 s | 85.0 | 85.0 | 85.0 | 91.3 | 91.3 |
| `peacetime-infrequent` | 79.8 / 79.3 | 79.5 / **78.5** | 79.5 / **78.5** | 79.5 / **78.5** | 79.6 / **78.1** |
| `peacetime-long-holds` | 96.9 / 96.9 | 96.9 / 96.9 | **96.2 / 96.3** | 97.1 / **96.1** | 97.1 / **96.1** |

`peacetime-swaps` assumes ticks of 25 ms, so it gave no result at 1 s. Three runs do not separate a loss of one point from noise. The patch's losses in the `infrequent` jams reach 26 points in one run, and it leaves bridged 7303 at 36.
We suspect, without a trace, that honest forwarders which carry the jams have the backlog too.

**A wrong guess.** Cause 3 looked like the whole fault, because A lifts the attack without a first stage from 71 and 75 to 95 and 92. With the first stage, the damage precedes the rise of the mean hold.

## The fix

Prepayments alone left 31, since a jam that settles pays its fee anyway. No price separates the attacker from customers in its first wave, so what matters is that the wave uses up
the reputation that it was bought with. A slow fulfill now forfeits like a failure, in payments and not in a share of 300 ticks, which is why option E failed at 1 s ticks.
Means of two or three tuning runs of 15 s, at 1 s ticks:

| change | plain | other variants |
| --- | ---: | --- |
| Prepayments only | 31 | 37 beside prompt payments |
| A slow fulfill forfeits up to 2 payments, with N and W | 89 | 87 beside prompt payments |
| Up to 4; without a bound | 92; 93 | Without a bound, an honest slow shop in a mature network would lose hundreds of payments at once |
| Also, a slow fulfill resets no stall | 93, from 89 | No gain beside prompt payments, and a busy slow shop would stall for ever. Dropped |
| A grace period relative to the node's harmonic mean hold, in place of 250 ms | The same | Slow purchases train it. Dropped |
| **Up to 4, and 1 if the hold is usual for that peer** | 90 | 84 after slow purchases, 71 from 100 identities |
| A fulfill forfeits no allowance | 71 | 54 from 100 identities. Dropped |
| **A tiny payment does not clear a negative allowance credit** | 92 | 85 from 100 identities |
| **A slow failure forfeits at least 4 payments** | | Failing jams beside prompt payments: from 40 to 64 |

On real processes, with hub-heavy 5104, victims kept 85.0%. A second run, two small fee rules later, had a load average of over 800 from other work. Its ticks fell to 32 a second, and victims
kept 50.3%: 165 failed with `channel_congested` and 88 with `node_overloaded`. It was not repeated on an idle machine.

In a trace, victims failed for the first 3 to 4 s and then hardly at all, so a longer attack leaves them more.

N and W at first weighed every amount under half of the typical one. That cost `peacetime-infrequent` 0.9 points and `30-slots-10x` 3.7. With full weight from 1/32 of it, the losses are 0.1 and 1.5.

[Later prices](funded-jams.md) raised it to 97 in the simulator, and to 96 on real processes and an idle machine, where this fix alone kept 93.

**Test.** `receiver_that_fulfills_slowly_holds_no_more_than_twice_as_much_as_one_that_fails`. It used to compare the counts after 20 s, 29 against 2, and to require that the failing receiver
still held some. That one now ends with none too, so the test compares the peaks after 5 s, and requires that both held some before.
