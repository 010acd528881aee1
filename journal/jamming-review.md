# Independent review of the jamming defence

A language model that did not write the policy read it and attacked it with its own scenarios. This is not a human
audit. All figures come from `sablewire simulate`; none was confirmed on real processes.

**The binary had the policy of commit 1d460f7, with `max_credit = 25`.**
[admission-ranks.md](admission-ranks.md) repeats the main rows with the present policy.

## Verdict

`headroom` holds when one payment is a very small part of the channel: 483 slots, or amounts far below the cap. It
breaks when one payment takes a few percent of the reserve. There, a purchase of 0.1x the target's revenue leaves
victims 51% to 63%, and 1x leaves 13% to 27%. It also refuses about 10% of the payments on a busy channel in peacetime.

## Common setup

- **Graph.** The target is `A>B`: capacity 10^10 msat, in-flight cap 45%, 483 slots. All other channels have 10^12 msat.
  Two senders connect to `A`, and two to `U`, which connects to `A`. Of the receivers `r0` to `r19`, the odd ones connect
  to `B`, and the even ones to the forwarder `C`, which connects to `B`. Fees are 1,000 msat plus 100 ppm, the expiry
  delta is 40, and a tick is 50 ms.
- **Phases.** Warm-up 10 s, baseline 3 s, attack 12 s.
- **Victims.** Poisson arrivals at 30/s, a uniform sender, receiver `rk` with weight `1/(k+1)`, log-normal amounts with
  a median of 10,000 sat and a sigma of 1, fixed routes and no hold. "Hold h" is uniform from 0 to 2h.
- **Balance.** Every 100 ms, `B` pays `A` directly the amounts that were scheduled to settle, whether or not they did.
  These rows are not counted.
- **Attacker.** Two senders connect to `A`. Its receivers, the identities, connect to `B` and `C` alternately, and are
  used in rotation. Jams are endorsed, fail after their hold, and expire 45 ticks later.
- **Purchase.** At "1x", payments of 20,000 sat to the identities, spread over warm-up and baseline, pay `A` as much as
  its honest revenue in those phases. "Cost" is every fee that the attacker pays to any node, in the same unit.
- **Slot jam.** 1 sat at 600/s for 1 s, held 12 s; then 20/s, held 11 s (30/s in rows 9, 16, 19 and 20).
- **Liquidity jam.** At 100/s, held 12 s: 20 of 200,000 sat, 40 of 40,000 sat, 100 of 8,000 sat. Then 4,000 sat at
  10/s, held 11 s.

Cells are success in percent in the attack phase, as the worst and the mean of seeds 7001 to 7005. In rows 1 to 20,
success before the attack was at least 99.8% under both policies. No audit found a violation.

## Attacks that succeed

The targets are 99% without a purchase and 90% up to 1x.

| row | scenario | identities | cost | `none` | `headroom` |
| --- | --- | --- | --- | --- | --- |
| 1 | Liquidity jam, 1x; victims' median and purchases are 100,000 sat | 40 | 2.5x | 1.7 / 2.6 | **10.8 / 13.1** |
| 2 | Row 1 at 0.1x | 40 | 0.25x | 1.7 / 2.6 | **49.2 / 51.0** |
| 3 | Row 1 with two identities | 2 | 2.5x | 1.7 / 2.6 | **23.6 / 27.5** |
| 4 | Row 1 without a purchase | 40 | 0.004x | 1.7 / 2.6 | **84.0 / 85.7** |
| 5 | Liquidity jam, 1x, default amounts | 40 | 2.5x | 14.6 / 16.5 | **77.8 / 80.7** |
| 6 | 30 slots, hold 200 ms, 1x; jams of 1 sat at 60/s, held 12 s | 10 | 2.5x | 3.1 / 4.2 | **16.9 / 27.2** |
| 6a | Row 6 at 0.1x | 10 | 0.26x | 3.1 / 4.2 | **60.1 / 62.8** |
| 6b | Row 6 with two identities | 2 | 2.5x | 3.1 / 4.2 | **30.9 / 46.2** |
| 7 | Row 6 without a purchase | 10 | 0.017x | 3.1 / 4.3 | **83.2 / 89.0** |
| 8 | Row 6 with 114 slots | 10 | 2.5x | 13.4 / 15.6 | **67.1 / 70.7** |
| 9 | Slot jam, hold 200 ms. `A` charges 0 + 500 ppm, the others 1,000 msat + 1 ppm. Purchases of 1 sat pay `B` and `C` 1x each | 100 at `C` | 2.0x | 4.9 / 6.9 | **72.1 / 74.3** |
| 10 | Slot jam; during it, 20% of the payments go to 20 new receivers at `B` and `C` | 60 | 0.019x | 5.0 / 7.0 | **90.0 / 90.9** |
| 11 | Slot jam; 2 s warm-up, victims at 10/s, hold 300 ms | 60 | 0.14x | 5.8 / 7.1 | **95.4 / 97.4** |

Counts understate the liquidity losses: by amount, victims kept 4% in row 1, 58% in row 4 and 61% in row 5.

Variants on seed 7001 only, with `none` at 12.5 or less:

- A 60 s warm-up gave 14.9, 87.8, 76.4, 26.0 and 94.9 in rows 1, 4, 5, 6 and 7.
- Jams held for 100 s gave 78.6 in row 1 and 80.9 in row 6, so the expiry factor helps against long holds.
- Row 7 without honest holds gave 100.

## Attacks that fail

| row | scenario | identities | cost | `none` | `headroom` |
| --- | --- | --- | --- | --- | --- |
| 12 | Slot jam | 60 | 0.019x | 4.9 / 6.7 | 100 / 100 |
| 13 | Liquidity jam | 40 | 0.023x | 14.9 / 16.6 | 99.7 / 99.9 |
| 14 | Sink, hold 200 ms: an honest sender pays it 10,000 sat at 30/s, then at 100/s while it holds them 12 s | 3 at `C` | none of its own | 45.8 / 48.7 | 99.4 / 99.7 |
| 15 | Loop `A>B>C>A>B` over an added channel, hold 200 ms, 1x; slot jam starting at 300/s | 20 at `B` | 2.0x | 19.1 / 21.4 | 100 / 100 |
| 16 | Slot jam, hold 200 ms, 1x | 100 at `C` | 3.0x | 4.9 / 6.9 | 99.7 / 99.9 |
| 17 | Jams of 100,000 sat at 200/s, held 240 ms; 1x with that amount; victims' median 50,000 sat | 10 at `C` | 3.2x | 79.5 / 82.5 | 91.3 / 93.4 |
| 18 | Against `C`'s reputation, hold 200 ms, 1x: 1 sat at 400/s for 3 s, held 1.3 s; a slot jam from 4 s, with holds 4 s shorter | 60 at `C` | 3.0x | 34.0 / 37.0 | 99.4 / 99.8 |
| 19 | Slot jam that the honest `r0` holds, hold 200 ms | 0 | 0.027x | 4.9 / 6.9 | 100 / 100 |
| 20 | Slot jam that the honest `B` holds | 0 | 0.008x | 4.9 / 6.7 | 100 / 100 |
| 21 | Slot jam 100 ticks after `C` was isolated for 250; 30 s warm-up, hold 200 ms; seed 7001 only | 60 | 0.008x | 8.8 | 100 |

One attempt proves nothing, because `none` did not fail clearly: a 4,100,000 sat HTLC on a quiet channel whose cap is
its capacity, followed by smaller jams. `none` kept a mean of 90.6 and `headroom` 97.7, or 96.0 and 97.1 with a median
of 50,000 sat. The payments from `B` to `A` probably refilled the balance.

## Peacetime

The target is within 0.5 points of `none`. Rows 25 to 28 count only the added payments; the others kept 100%.

| row | scenario | `none` | `headroom` |
| --- | --- | --- | --- |
| 22 | 30 slots, hold 600 ms | 99.4 / 99.8 | **85.5 / 90.6** |
| 23 | 114 slots, hold 2.5 s | 100 / 100 | **86.2 / 89.7** |
| 24 | Median 100,000 sat, hold 500 ms | 99.4 / 99.7 | **96.0 / 97.2** |
| 25 | 600 payments of 1,000 sat in 3 s to a new receiver at `C`, each held 2 s | 100 / 100 | **67.5 / 67.5** |
| 26 | Eight swaps of 450,000 sat to `r4`, 500 ms apart, held 10 s, expiring in 2,000 ticks | 100 / 100 | **62.5 / 62.5** |
| 27 | 20 payments of 49% of the cap, 600 ms apart, held 200 ms, to `r4` and a new receiver at `C` alternately | 100 / 100 | 100 / 100 |
| 28 | Row 27 while one swap of 11% of the cap is pending | 100 / 100 | **50.0 / 50.0** |

After a 60 s warm-up, rows 22, 23, 24 and 26 gave 96.7, 87.5, 97.6 and 62.5 on seed 7001.

## Diagnosis and suggested fixes

The causes are derived from the code and the run records. **No fix was tested.**

**Honest collateral is fragmented (rows 1 to 8).** An attacker with the share `s` of the fees fills the reserve to the
level `L` where `-ln(1 - L) - L = s`. At 1x that is 70% of the reserve, or 86% of the liquidity; rows 5 and 1 measured
86% and 89%. The rest is free but unaffordable. In row 1 a median payment takes 5% of the reserve, so it requires about
20% of the channel's fees as collateral, and the largest honest receiver has 14%. The same holds for one slot of 30.
More history does not change these shares.

The smallest change to try is an overdraft in `cover_price`: a pair with no pending HTLC, priced or not, and with a
minimum share of the fees, covers one HTLC by locking all of its reputation. It should help rows 3 and 6b. It also gives
each funded identity one HTLC, so it may worsen rows 1 and 6. No small complete fix is apparent, because a funded
identity is indistinguishable from a small receiver until it holds a payment. The attack suite should vary the victims'
amounts, their holds and the slot count.

**Base fees buy reputation cheaply (row 9).** Payments of 1 sat pay the target no success fee and buy eight times the
honest reputation at `B`. Bound a payment's value in `settle_headroom` by a small multiple of `compute_min_value_msat`.

**Prices start at 40% of the slots, and honest holds are penalised (rows 22 to 25).** A forwarder has no more allowance
than one receiver, and a fulfill after 1 s forfeits credit and collateral. In row 23 with the long warm-up, 261 of 285
failures were behind `C`, which carries 59% of the payments. Bound the penalty of a fulfilled HTLC by what it earns.
That makes jams that settle cheaper, so it needs its own attack case. Rows 22 and 24 rarely pass 1 s and would need a
larger general part, at the expense of the reserve.

**One pending swap ends the large-payment exception (row 28).** Raise `QUIET_SHARE` from 0.1 to 0.3. The bound of 85% of
the liquidity already subtracts the pending amount.

Rows 10, 11, 25 and 26 follow from treating receivers without history, and long expiries, as possible jams.

## Not covered

Forged headroom, withheld settles, CPU floods, repeated attacks after forfeiture, budgets above 1x, retries, and any
graph but this one.
