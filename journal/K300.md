# K300: tiny HTLCs with a liquidity price raise the slot price

**Found** by a model tester, with `jam/liquidity_price_inflates_slot_price.py`. A customer went from 100% to 0%.

**Cause.** An HTLC in a reserve bucket counted as a priced slot even if only its amount had a price. 390 HTLCs of 1 msat made the first slot of
the reserve 780 times as expensive, which stalled forwarders then refused.

**Fix.** A grant records whether its slot was within the general limit. Format 4 stores that as a second tag of `Excess`. Older grants count as before.

**Test.** `htlcs_with_only_a_liquidity_price_do_not_raise_the_slot_price` failed without the fix.

**Rejected on paper.** Bounding the priced slots by those above the current limit needs no flag, but an attacker lowers that limit with slow failures.
