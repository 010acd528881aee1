# K13: honest payments are refused with no attacker

**Found** by the attack suite. `jamming/simulated_attack.py peacetime-infrequent` shows it, and is expected to fail.

**Cause.** On a busy channel of 30 slots, matching `none` means giving nearly every slot to senders and receivers with almost no history. An unpaid jam is the same input.

**Failed attempts**, on seeds 1101 to 1103, in points of the mean:

| attempt | `peacetime-infrequent`, from 81% | price |
| --- | ---: | --- |
| Ranks up to 1,000 times the limit are routine | +4 | `busy-30-slots` -10, and 10 more unpaid jams under 90% |
| Half the allowance price for slots | +8 | `busy-30-slots-sink` -9, `busy-30-slots-1x` -8 |

**Result.** With the prices of [K10](K10.md), 23 peacetime runs on seeds 2101 to 2103 miss their goal, as under 0.3.0. `peacetime-long-holds` gained 2.2 points, and `peacetime-infrequent` lost 2.5.
