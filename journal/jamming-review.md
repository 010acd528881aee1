# Independent reviews of the jamming defence

In each review, a language model that did not write the policy read it and attacked it with its own scenarios. Neither is a
human audit.

## Review of the final policy

The policy has the ranks, stalls and usual load of [admission-ranks.md](admission-ranks.md). The review did not change it.
Four constants were [changed afterwards](admission-ranks.md#after-the-review) because of it.

### Verdict

With 8 senders and 12 receivers, `headroom` kept at least 98% against every unfunded slot jam, quick jam and sink, and 95%
against the plain ones at 1x. It has four main losses:

1. **Many infrequent customers.** One pair of attackers at 1x leaves 4% to 8% of the victims on a 483-slot channel, about
   the same as `none` (F39). `bolt-1280` keeps 99%. With 40 senders and 40 receivers, victims keep 68% to 79%.
2. **No base fee.** Reputation is nearly free. For 0.012x in total, victims keep 51% to 56% (F56), against over 92% with either
   BOLT policy. For 0.045x, infrequent customers keep no more than under `none` (F58).
3. **One pair at 10x** leaves regular customers 51% to 58% (F27). It does more damage than 20 pairs with that budget.
4. **Peacetime.** A 30-slot channel that is about half full refuses 38% to 45% of infrequent customers' payments (F86).

A purchase bought one short jam. Victims were back at 100% once the first 10 s holds had failed (F45, seed 9001), and
60 s holds left them 92% (F44). Buying again after the forfeit was not tested.

### Setup

- **Graph.** The target is `A>B`: 10^12 msat, a cap of 4 * 10^9 msat, 483 slots. Other channels have 10^13 msat. Senders
  connect in rotation to `W0`, `W1`, `W2` and `A`, over the channels `W0-A`, `W1-A` and `W2-W1`. Receivers mirror that with
  `E0`, `E1`, `E2` and `B`. Fees are 1,000 msat plus 100 ppm, or 500 ppm with "no base fee". The expiry delta is 40.
- **Time.** Ticks of 50 ms; warm-up 6 s, baseline 4 s, attack 10 s. Swaps are held 20 s and expire in 2,000 ticks.
- **Victims.** Poisson arrivals at 40/s on given routes, from 8 senders to 12 receivers, both with weight `1/(index+1)`.
  Amounts are log-normal with a median of 2,000 sat and a sigma of 1.2, up to a quarter of the cap. "Hold" is an exponential
  mean, 0 by default. **Sparse** victims are 150 senders and 150 receivers, uniform, at 20/s.
- **Attackers.** 20 pairs of a sender and a receiver, in the same rotation; the first is at `A` and `B`. At "1x", payments
  of the median amount pay `A` its honest revenue of warm-up and baseline. "Cost" is all fees of all attack rows, in that unit.
- **Slot jam.** 1 sat, 1.5 times the slot count in the first second, then 50/s. Jams fail when the phase ends, and expire 60
  ticks later.
- **Liquidity jam.** 200 jams in the first second, from 1/16 of the cap and halving every 20; then 60/s of 0.01% to 1%.
- **Quick jam.** 600/s for 5 s, held 200 ms, on 100 slots.
- **Sink.** The victims' senders pay it the median amount at 300/s for 2 s, then at 50/s. It holds every payment.

Cells are simulated success in percent in the attack phase, as the worst and the mean of seeds 9001 to 9003. Bold misses
the target: 99% without a purchase, 90% with one, and 0.5 points below `none` in peacetime. Baseline success was 100% under
both policies in the next three tables. No audit found a violation.

### Without a purchase

| row | scenario | cost | `none` | `headroom` |
| --- | --- | --- | --- | --- |
| F1 | Slot jam, one pair | 0.042x | 5.9 / 7.2 | 100.0 / 100.0 |
| F2 | Slot jam | 0.089x | 5.9 / 7.2 | 100.0 / 100.0 |
| F3 | Slot jam, 150 pairs | 0.089x | 5.9 / 7.2 | 100.0 / 100.0 |
| F4 | Slot jam; victims find their routes | 0.089x | 5.9 / 7.2 | 100.0 / 100.0 |
| F5 | Slot jam; 25 ms ticks, 40 ticks each of warm-up and baseline | 0.62x | 3.9 / 5.1 | 100.0 / 100.0 |
| F6 | Slot jam, 150 pairs; 200 ms ticks, 40 ticks of warm-up, hold 100 ms | 0.067x | 5.4 / 6.8 | 100.0 / 100.0 |
| F7 | Slot jam of 20 s; victims at 3/s, 40 ticks of warm-up. One payment failed | 3.7x | 1.6 / 3.4 | **98.4 / 99.5** |
| F8 | Slot jam, all pairs behind forwarders; victims at 5/s, hold 300 ms | 0.91x | 0.0 / 10.1 | 100.0 / 100.0 |
| F9 | Slot jam; victims at 300/s, hold 50 ms, phases of 2, 2 and 6 s | 0.023x | 11.0 / 11.5 | 100.0 / 100.0 |
| F10 | Slot jam; hold 500 ms | 0.086x | 6.1 / 6.8 | 100.0 / 100.0 |
| F11 | Slot jam; a tenth of the victims are held 2 to 5 s | 0.091x | 8.1 / 8.8 | 100.0 / 100.0 |
| F12 | Slot jam; sparse victims | 0.19x | 4.4 / 5.7 | 100.0 / 100.0 |
| F13 | Slot jam, 150 pairs; sparse victims | 0.19x | 4.4 / 5.7 | 100.0 / 100.0 |
| F14 | Quick jam, one pair | 0.11x | 64.4 / 68.8 | 100.0 / 100.0 |
| F15 | Quick jam, 150 pairs | 0.21x | 67.5 / 69.5 | 100.0 / 100.0 |
| F16 | Two sinks | 0.076x | 16.3 / 16.8 | 100.0 / 100.0 |
| F17 | Slot jam while `r0` holds six swaps, each 5% of the cap | 0.089x | 5.9 / 7.1 | 100.0 / 100.0 |
| F18 | Slot jam 100 ticks after `E1` was down for 250; hold 200 ms, 22 s warm-up, 2 s baseline | 0.037x | 5.8 / 6.1 | 100.0 / 100.0 |
| F19 | Liquidity jam | 0.19x | 7.9 / 9.3 | 100.0 / 100.0 |
| F20 | Liquidity jam; sparse victims. By amount, 62% in the worst run | 0.4x | 5.7 / 7.4 | **92.0 / 93.9** |
| F21 | Liquidity jam; median 5,000 sat, sigma 2. By amount, 65% | 0.063x | 10.3 / 11.0 | **97.9 / 98.8** |
| F22 | Liquidity jam; capacity 10^10 msat, cap 45% | 0.2x | 4.9 / 5.4 | **85.4 / 88.1** |
| F23 | F22 with a median of 500 sat | 0.26x | 29.1 / 30.3 | 100.0 / 100.0 |

### With a purchase

| row | scenario | cost | `none` | `headroom` |
| --- | --- | --- | --- | --- |
| F24 | Slot jam, one pair, 1x | 2x | 5.9 / 7.2 | 100.0 / 100.0 |
| F25 | F24 with victims at 10/s, and 2 s each of warm-up and baseline | 2.4x | 7.6 / 8.7 | 100.0 / 100.0 |
| F26 | Slot jam, one pair, 3x | 6x | 5.9 / 7.2 | 96.0 / 97.1 |
| F27 | Slot jam, one pair, 10x | 20x | 5.9 / 7.2 | **51.3 / 54.5** |
| F28 | F27 with a 40 s warm-up | 20x | 6.2 / 7.5 | **48.4 / 50.3** |
| F29 | Slot jam, 10 pairs, 1x | 3.9x | 5.9 / 7.2 | 100.0 / 100.0 |
| F30 | Slot jam, 1x | 4.1x | 5.9 / 7.2 | 100.0 / 100.0 |
| F31 | Slot jam, 10x | 40x | 5.9 / 7.2 | **84.6 / 85.6** |
| F32 | Slot jam, 1x; hold 500 ms | 4.1x | 6.1 / 6.8 | 97.8 / 98.5 |
| F33 | Quick jam, 1x | 4.2x | 68.0 / 71.6 | 99.0 / 99.2 |
| F34 | Four sinks, 1x; hold 100 ms | 4.1x | 14.9 / 16.2 | 95.9 / 97.0 |
| F35 | Liquidity jam, 1x | 4.2x | 7.9 / 9.3 | 99.5 / 99.8 |
| F36 | Liquidity jam, 10x. By amount, 52% | 40x | 7.9 / 9.3 | **87.4 / 89.4** |
| F37 | F21 at 1x. By amount, 20% | 4.1x | 10.3 / 11.0 | **84.5 / 85.4** |
| F38 | Liquidity jam, 1x; sparse victims | 4.4x | 5.7 / 7.4 | **36.8 / 46.2** |
| F39 | Slot jam, one pair, 1x; sparse victims | 2.1x | 4.4 / 5.7 | **4.2 / 6.3** |
| F40 | F39 without given routes | 2.1x | 4.4 / 5.7 | **4.2 / 6.3** |
| F41 | F39 with 75 senders and 75 receivers | 2.1x | 4.4 / 5.7 | **17.9 / 21.4** |
| F42 | F39 with 40 and 40 | 2.1x | 4.4 / 5.7 | **68.4 / 75.5** |
| F43 | F39 with 20 and 20 | 2.1x | 4.4 / 5.7 | 100.0 / 100.0 |
| F44 | F39 with a 60 s attack | 2.8x | 0.8 / 1.0 | 92.0 / 93.2 |
| F45 | F44 with holds of 10 s. Only the first 10 s are jammed, under either policy | 2.3x | 78.3 / 79.9 | **82.5 / 83.1** |
| F46 | F39 with four pairs | 4.2x | 4.4 / 5.7 | **6.6 / 8.1** |
| F47 | F39 with 20 pairs | 4.2x | 4.4 / 5.7 | **9.9 / 11.8** |
| F48 | F47 at 0.3x | 1.4x | 4.4 / 5.7 | **89.6 / 93.9** |
| F49 | F47 at 0.1x | 0.57x | 4.4 / 5.7 | 99.1 / 99.5 |
| F50 | F47 with a 120 s warm-up | 4x | 5.7 / 6.2 | **5.7 / 21.2** |
| F51 | F47 with all pairs at `A` and `B` | 2.1x | 4.4 / 5.7 | **7.1 / 9.8** |
| F52 | F47 with all pairs behind forwarders | 4.8x | 4.4 / 5.7 | **14.2 / 16.7** |
| F53 | F47 with 12 receivers | 4.2x | 4.4 / 5.7 | **76.9 / 89.7** |
| F54 | F47 with 8 senders | 4.2x | 4.4 / 5.7 | **71.2 / 78.2** |
| F55 | F47 with 8 senders, 40 receivers and two pairs | 3.1x | 4.4 / 5.7 | 95.8 / 98.6 |

### Against specific rules

| row | scenario | cost | `none` | `headroom` |
| --- | --- | --- | --- | --- |
| F56 | Reputation: no base fee. One pair settles 4,000 payments of 1 sat, then a slot jam; hold 100 ms | 0.012x | 4.6 / 5.7 | **51.1 / 52.7** |
| F57 | F56 with 20 pairs | 0.024x | 4.6 / 5.7 | **83.4 / 85.0** |
| F58 | F57 with sparse victims | 0.045x | 4.2 / 6.3 | **4.2 / 5.5** |
| F59 | Typical amount: eight pairs spend 1x on one large payment each at time 0, then a slot jam; hold 100 ms | 1.5x | 4.6 / 5.7 | 100.0 / 100.0 |
| F60 | Stalls: one pair sends 250 slot jams a second, each 1 ms after a 1 sat payment that settles; hold 100 ms | 1.6x | 18.7 / 24.5 | 100.0 / 100.0 |
| F61 | F60 with 20 pairs | 3.2x | 18.1 / 19.2 | 100.0 / 100.0 |
| F62 | F60 with 150 pairs and no base fee | 0.023x | 18.1 / 19.2 | 100.0 / 100.0 |
| F63 | F61 with sparse victims and no hold | 7.9x | 15.0 / 19.0 | **73.6 / 75.8** |
| F64 | F60 at 1x | 11x | 22.5 / 26.3 | **87.3 / 89.8** |
| F65 | F61 at 1x | 12x | 18.1 / 19.2 | **88.7 / 93.4** |
| F66 | Usual load: no base fee. 250 payments of 1 sat a second settle for 20 s; their holds grow from 40 ms to 3 s in 4 s | 0.024x | 66.5 / 68.1 | 100.0 / 100.0 |
| F67 | F66 with 150 pairs | 0.024x | 67.4 / 68.6 | 100.0 / 100.0 |
| F68 | F66 on 50 slots, at 80/s, up to 900 ms | 0.0076x | 66.1 / 66.8 | 100.0 / 100.0 |
| F69 | Slot jam; victims go from 20/s to 160/s after 2 s of it, hold 300 ms | 0.17x | 0.7 / 1.0 | **98.5 / 99.0** |
| F70 | Ranks and penalties: 20 senders' slot jam, held by the victims' receivers; hold 100 ms | 0.084x | 4.6 / 5.7 | 100.0 / 100.0 |
| F71 | F70 at 450/s, held 1.2 s | 0.31x | 81.7 / 82.8 | 100.0 / 100.0 |
| F72 | Raised limit: unendorsed liquidity jam. Counts 20 added payments of 5% of the cap; the others kept 100% | 0.19x | 0.0 / 0.0 | 40.0 / 56.7 |
| F73 | 450 jams held 1.1 s, then the burst of F82. Counts the burst | 0.032x | 100.0 / 100.0 | **58.0 / 58.0** |

### Public topologies

The three seeds attack the three channels that forward the most shortest paths. Victims use 40 of those paths, with a
median of 100 sat. Attackers connect to the target's ends.

| row | scenario | cost | `none` | `headroom` |
| --- | --- | --- | --- | --- |
| F74 | `ln_50`, slot jam | 0.054x | 6.0 / 6.6 | 96.2 / 98.7 |
| F75 | `ln_50`, liquidity jam | 0.65x | 4.3 / 10.1 | 96.2 / 98.7 |
| F76 | `ln_50`, slot jam, 1x | 2x | 6.0 / 6.6 | 96.2 / 98.7 |
| F77 | F76 on all paths | 2x | 6.8 / 7.0 | 93.8 / 97.9 |
| F78 | F77 at 10x | 19x | 0.0 / 4.7 | **0.0 / 57.0** |
| F79 | `ln_slow_jam`, slot jam | 0.072x | 3.1 / 5.0 | 100.0 / 100.0 |
| F80 | `ln_slow_jam`, liquidity jam, 1x | 9.8x | 0.8 / 5.9 | **50.4 / 83.5** |
| F81 | `ln_slow_jam`, slot jam, 10x, all paths | 57x | 0.8 / 4.2 | **8.6 / 67.1** |

On seed 9003, F74 to F77 lose only payments that are outside a channel's amount limits or balance; the policy refused
none. In F78 the purchase depleted the target on seed 9002, and the jam left 71.4 on seed 9003. The worst runs of
F80 and F81 have a target of 15 slots; the others kept over 95%.

Two more attempts prove nothing, because `none` kept over 93%: F74 without given routes, and liquidity jams held 230 ms.

### Without an attack

The first four rows count only the added payments.

| row | scenario | `none` | `headroom` |
| --- | --- | --- | --- |
| F82 | 350 payments in 1.4 s to a new receiver, held 2 s | 100.0 / 100.0 | 100.0 / 100.0 |
| F83 | 20 payments of 30% to 49% of the cap, half of them to a new receiver; others at 3/s | 100.0 / 100.0 | 100.0 / 100.0 |
| F84 | Six concurrent swaps, each 12% of the cap. Upfront fees reached **2.2%** of all fees | 100.0 / 100.0 | 100.0 / 100.0 |
| F85 | 30 unendorsed payments a second on 50 slots; hold 400 ms | 100.0 / 100.0 | **97.3 / 98.0** |
| F86 | Sparse victims, 30 slots, hold 800 ms | 100.0 / 100.0 | **55.2 / 58.7** |
| F87 | F86 with a 60 s warm-up | 99.5 / 99.8 | **73.7 / 81.7** |
| F88 | F86 with hold 300 ms | 100.0 / 100.0 | **97.6 / 98.6** |
| F89 | F86 with 483 slots, 100/s and hold 2.5 s | 100.0 / 100.0 | **96.0 / 96.2** |
| F90 | F86 with the default senders and receivers. Baseline success was as low as 89.4 | 100.0 / 100.0 | 99.5 / 99.8 |
| F91 | F90 with a 60 s warm-up | 99.5 / 99.8 | 99.5 / 99.8 |
| F92 | 30 slots; a tenth of the payments are held 2 to 5 s | 100.0 / 100.0 | **83.2 / 90.4** |
| F93 | F92 with a 60 s warm-up | 100.0 / 100.0 | **90.9 / 93.4** |
| F94 | F92 with 483 slots | 100.0 / 100.0 | 100.0 / 100.0 |

### The BOLT policies on the main losses

| row | `bolt-1071` | `bolt-1280` | `headroom` |
| --- | --- | --- | --- |
| F27 | 5.9 / 7.2 | 100.0 / 100.0 | 51.3 / 54.5 |
| F38 | 5.8 / 6.9 | 18.4 / 19.7 | 36.8 / 46.2 |
| F39 | 2.7 / 3.7 | 99.5 / 99.7 | 4.2 / 6.3 |
| F56 | 92.4 / 95.1 | 99.7 / 99.8 | 51.1 / 52.7 |
| F58 | 13.2 / 15.6 | 23.2 / 28.3 | 4.2 / 5.5 |
| F86 | 75.5 / 78.0 | 53.3 / 56.8 | 55.2 / 58.7 |

### Real processes

One `sablewire run` for each cell, with seed 9001 and 28 to 48 nodes on 2 shared cores. The launcher chose
`batch_interval_ms = 15`, except for F92, where it chose 0. The last two columns change one node setting of `headroom`.

| row | simulated | `none` | `headroom` | `batch_interval_ms=0` | `burst_percent=40` |
| --- | ---: | ---: | ---: | ---: | ---: |
| F29 | 100.0 | 6.9 | 100.0 | | |
| F27 | 54.7 | 7.2 | **75.7** | **54.7** | 98.4 |
| F56 | 51.2 | 6.9 | **78.4** | **54.0** | 97.9 |
| F92 | 83.2 | 100.0 | **84.5** | | |

Without batching, real processes match the simulator within 3 points. The sparse rows were only simulated.

### Causes

Only the first cause was tested by changing a setting. The others are derived from the code and the run records.

**The raised general limit shrinks the reserve (F27, F39, F56).** A first jam with a short expiry takes about 411
slots without a price, which leaves a reserve of 72 instead of 290. One slot is then four times the `demand`. In F39 on
seed 9001 the attacker held 453 slots and 30 stayed free. The next slot costs about 0.8% of the channel's reputation or an
allowance of 7. A sparse receiver has 0.3% and about 2, and its sender ranks too high for the discount. More history does not
change these shares (F50). With `burst_percent = 40`, two real runs rose from 76% and 78% to 98%. That setting refuses
bursts such as F82, and was not tried on sparse victims.

**Reputation counts payments, not fees (F56 to F58).** `TypicalAmount` is a geometric mean in which the first eight
payments count in full. An attacker that sends ten times the honest count from the start keeps it near 1 sat, so each of its
payments earns about full reputation for 1 msat a hop. That is the 10x attack at 0.012x. An attacker that arrives after the
typical amount is established was not tested.

**A new sender's HTLC is never routine on a small channel (F86 to F88).** It ranks at 4,096 or more, and routine ranks
end at 32 times the slot limit, which is lower below 128 slots. Meanwhile the usual load lowers the general limit to 6 of
30 slots. In F86 on seed 9001, senders without a settled payment succeeded in 11 of 78 attempts and the others in 107 of
113, while at most 16 slots were in use. A refused sender earns no history, so the loss fades slowly.

**Rare long holds are left out of the usual load (F92, F93).** They count with the square of their promptness, so a
channel that they half fill is priced as if it were jammed.

**Liquidity.** Prices grow with the amount, so large payments fail first (F20, F21, F36 to F38). In F22 the
victims use up the balance that the jam leaves: 26 of 29 failures on seed 9001 were `insufficient_balance`.

**One cheap jam ends the rise (F73).** For 0.032x, a later burst is held to about the starting limit.

**Payments that reset a stall also earn reputation (F63 to F65).** These rows pay 8x to 12x in total, so they
do not show that the reset itself helps.

Not covered: forged headroom, withheld settles, CPU floods, looped routes and the target's revenue.

## Review of an earlier policy

All figures come from `sablewire simulate`; none was confirmed on real processes.

**The binary had the policy of commit 1d460f7, with `max_credit = 25`.**
[admission-ranks.md](admission-ranks.md) repeats the main rows with the present policy.

### Verdict

`headroom` holds when one payment is a very small part of the channel: 483 slots, or amounts far below the cap. It
breaks when one payment takes a few percent of the reserve. There, a purchase of 0.1x the target's revenue leaves
victims 51% to 63%, and 1x leaves 13% to 27%. It also refuses about 10% of the payments on a busy channel in peacetime.

### Common setup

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

### Attacks that succeed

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

### Attacks that fail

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

### Peacetime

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

### Diagnosis and suggested fixes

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

### Not covered

Forged headroom, withheld settles, CPU floods, repeated attacks after forfeiture, budgets above 1x, retries, and any
graph but this one.
