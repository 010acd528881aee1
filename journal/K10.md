# K10: victims in good standing keep under 90% in some jams

**Found** by the attack suite. Figures are simulated, on three generated topologies.

**The suite** now reports the promise's own group, and has the attacks of K140 (`stalled-forwarders`), K141 (`forged-prices`), K142
(`forged-prices-failures`), K143 (`slow-receivers`) and K147 (`ignored-fulfills`). We did not run those against 0.3.0. Without K140's exemption
of newcomer prices, `stalled-forwarders-1x` lost 15 points; the unpaid cases of K140 and K141 did not change.

**Causes and fixes.**

| cause | fix |
| --- | --- |
| One tiny settled payment ended a stall, so a prepaid pair filled a channel | Collateral also grows with the pair's backlog, which no fulfill resets |
| A slot of a large reserve cost as much allowance as one of a small reserve, so small receivers were refused beside many free slots | The price is `1 + 27 * portion`, not 2.5. That of liquidity starts at 2.5, not 5 |
| New receivers had a nominal price for nearly all of a busy channel | It ends at one deviation, not two |
| Unendorsed HTLCs locked four times the collateral, although they now forfeit it | That factor is removed |

**Test.** `prepaid_pair_that_settles_beside_each_hold_leaves_slots_for_a_small_receiver`. Only the suite shows the other three.

**Result.** We tuned about 70 variants on seeds 1101 to 1103. A fixed rule chose one, which then ran once on seeds 2101 to 2103, in a build that read its
constants from the environment. The counts are of the cases that 0.3.0 has, without the adaptive attacker, and of all victims.

| runs that miss | 0.3.0 | now |
| --- | ---: | ---: |
| Unpaid, under 90%, with the 9 of `depletion` | 26 | 24 |
| Prepaid, under 90% | 44 | 31 |
| Peacetime | 23 | 23 |

**Cost.** Means fell for `30-slots-staged-1x` (2.8 points, and 9 misses for 6), `peacetime-infrequent` (2.5), `staged-liquidity-10x` (1.3) and
`neighbor-reputation-10x` (1.1). `infrequent-resets-1x` rose from 31% to 99.9%.

**Remains.** The group keeps under 90% in 15 of 414 unpaid jams and 37 of 504 prepaid ones. A customer with few payments is the same input as an identity
that imitates it; see [the limits of any policy](admission-ranks.md#limits-of-any-policy). Changes below are in points of the mean, on the tuning seeds.

| kind | attempt | result |
| --- | --- | --- |
| `infrequent-30-slots` | 25% general slots | +6, still under 75%; `peacetime-infrequent` -7 |
| `busy-30-slots-sink` | Little or no rank discount on allowances, at half the slot price | No miss left, but 3 to 5 more in peacetime |
| `30-slots-staged-1x` | Routine collateral of 10% | +10, but 4 more misses in peacetime |
| `30-slots-1x`, `-10x` | Twice the collateral for slots; a credit of 4; a pair limit from 40% | -1 to -4 |
| `small-cap`, `medium-cap` | A rank discount of 16 | +1 to +7; `busy-30-slots-sink` -6 |
| `staged-liquidity-10x` | Twice the collateral for liquidity, with a discount of 8 | +4; `busy-30-slots-sink` -7 |
| `infrequent-liquidity-1x` | Twice the price for the portion, and hard limits from 10% | +2; `init-hold-at-peer-1x` -18 |
| `init-hold-at-peer-1x` | Hard limits from 40% of the reserve | Its one miss on the fresh seeds rose to 100%, but 7 more runs of other cases missed |
| `stalled-forwarders-1x`, the remainder of K140 | A stall adds at most 4 to 32 times what the pair has staked | -15, and `infrequent-base-fees-1x` -26 to -62: the jam goes deeper |
| The same | Half the newcomer's threshold, and twice the passed stall | -15 |
| The same | A threshold of 4 | +5; `infrequent-one-pair-1x` -56 |
| `forged-prices-1x`, the remainder of K141 | The new slot price | +5 on the fresh seeds, to 89% |

**After K300 to K305.** We ran once on seeds 3101 to 3103, in a build that read K301's weight from the environment. The counts are as above.

| runs that miss | 0.3.0 | before these fixes | after |
| --- | ---: | ---: | ---: |
| Unpaid | 27 | 25 | 25 |
| Prepaid | 55 | 40 | 41 |
| Peacetime | 21 | 23 | 24 |

The three peacetime misses beyond 0.3.0 are in `peacetime-burst`, whose worst run keeps 99.1%. The mean of `forged-prices-1x` fell by 2 points.

**After K321, K322, K324, K335, K336 and the second fix of K304.** We tuned on seeds 3101 to 3103, and then ran the code once on seeds 4101 to 4103.

| runs that miss | 0.3.0 | final |
| --- | ---: | ---: |
| Unpaid | 27 | 25 |
| Prepaid | 49 | 35 |
| Peacetime | 18 | 19 |

So peacetime still has one miss more than 0.3.0. `peacetime-burst` has none, `peacetime-30-slots` one fewer, and `peacetime-small-cap` one more, by one payment in a run.
In one run of `peacetime-init-large-payments`, the refusal of [K303](K303.md) stopped one payment of 16: it lost its endorsement with a stake of 1,143 msat. We did not tune after this run.
We repeated it once after the fix of [K341](K341.md), with the same counts. The manual has the figures of that repeat.

The promise's group keeps under 90% in 16 of 414 unpaid jams and 44 of 504 prepaid ones, all of kinds in the table of attempts above. Two more attempts, on seeds 3101 to 3103:

| kind | attempt | result |
| --- | --- | --- |
| `forged-prices-1x`, `stalled-forwarders-1x` | A backlog factor of a half to a sixth | -2 and -1 |
| `forged-prices-1x` | The sender's stake bounds a forged price, as in [K304](K304.md) | -0.5, and 7 misses for 5. We kept it for K265 and K304 |
