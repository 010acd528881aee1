# K321: a swap with default options is endorsed

**Found** by a model tester, with `default_swap_forfeits_reputation.py`. One cancelled swap cost its receiver 32% of its reputation, and the repeat was refused. 0.3.0 has it too.

**Cause.** An invoice that is created from a `payment_hash` waits for its application, but announces no hold. The payer endorsed it, and [K303](K303.md) bounds only unendorsed HTLCs.

**Fix.** A payment of an invoice with a plain lock is unendorsed by default.

**Test.** `swap_that_announces_no_hold_is_endorsed_only_on_request` failed without the fix.

**Cost.** Such a payment has no protection under a jam unless its sender endorses it. That includes the invoices of releases without attempt locks.
It can also lock only half as much: the script's swap of 75% of a balance passes and forfeits about one payment, but those of 78% and 82% are now refused.

**Not changed.** A receiver that asks for a hold with the action `wait` announces its `duration_ms`. If it understates that, it forfeits like any slow receiver.

A model tester's script confirms that cost on real processes: default payments with a plain lock fail in an unpaid jam, and endorsed ones settle. The README lists it.
