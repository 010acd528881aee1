# K301: a receiver behind a shop erases the shop's reputation

**Found** by a model tester, with `jam/receiver_behind_shop_erases_reputation.py`. The shop lost 96% to two payments.

**Cause.** Collateral travels as a fraction of a channel's reputation. The hub counted the shop's receipts in that reputation, and the shop counted
only its forwards. One forward therefore gave the next peer all of it.

**Fix.** A node scores the payments that it receives from each peer, and applies the fraction to half of those if that exceeds its forwards. Format 4 has the new event `PaymentReceived`.

**Test.** `receiver_behind_a_shop_costs_it_at_most_three_times_its_stake`. Without the fix we ran it only with a limit of one stake, and it failed.

**Cost.** 34 bytes of log for each received payment, and one more peacetime miss in the suite: 20 for 19 on seeds 1101 to 1103.

**Attempts that we did not keep.** The sum of receipts and forwards bounds the loss by the stake itself, but had 22 peacetime misses, where 0.3.0 has 20.
So had the greater of the two.

**Remains.** The loss can be three times the stake: `receiver_behind_a_shop_costs_it_at_most_its_stake` is expected to fail.
Receipts from before the upgrade, or that a restore has lost, are not counted. Their reputation stays exposed until it decays.
