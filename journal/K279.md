# K279: a sender reserves an invoice that its fee limit cannot pay

**Found by** a model tester. It was a regression of K1's fix.

**Symptom.** With a `fee_limit_msat` that covered one upfront fee but not two, a payment paid for a reservation and failed. The invoice refused other payers and `cancel`.

**Cause.** The reservation's route was planned with the whole remaining budget.

**Fix.** Without a grant, a route's upfront fee counts twice. If that exceeds the budget, the search repeats with the budget less that fee.

**Test.** `invoice_is_reserved_only_if_the_fee_limit_covers_both_upfront_fees`, which failed without the fix. The tester's script was not rerun with this commit.

**Cost.** Further route searches near the limit. They can miss a route with a lower upfront fee, if its total is within the first route's upfront fee of the limit.

**Remainder.** By reading, the first hop's balance is still checked for one upfront fee only.
