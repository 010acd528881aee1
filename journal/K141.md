# K141: a forged headroom locks an honest pair's reputation

**Found** by a model tester, with `jamming/forged_price_locks_honest_pair.py`. A customer went from 100% to 0%.

**Cause.** The two prices are alternatives. With a tiny allowance price and a large collateral, an honest pair whose allowance was used up
locked the collateral, while the holder behind it staked almost nothing.

**Fix.** While the next hop may cover the price with an allowance, an HTLC locks at most one payment's reputation for each unit of that
price. Hundreds of new identities can still add up to a small pair's reputation, so an endorsed HTLC whose collateral is at most 1/256 of
that reputation passes whatever is locked.

**Tests.** `forged_prices_lock_no_more_than_the_attacker_has_staked` and `customer_passes_forged_prices_to_300_new_receivers`.

**Cost.** Collateral accumulates fully only above an allowance price of 4. With 483 small HTLCs, a pair can lock up to 1.9 times its reputation.

**Rejected on paper.** Raising the passed allowance price once half is locked refuses small receivers beside any prepaid sink.

**Remains.** Each new identity could still lock one payment's reputation, and 300 of them refused a customer's high price. Since [K304](K304.md) that also needs the sender's stake.
That fix opened a dearer attack. A sender and a receiver with 1,500 payments each on other routes, where the honest senders have 2,200, lock a pair's whole limit. Beside a jam of 445 slots,
its customer is then refused: `attacker_that_has_prepaid_on_other_routes_leaves_collateral_for_a_customer` is expected to fail. Without that fix they locked 30% of it.
With 600 payments each, or a jam of 430 slots, the customer passed.
