# K328: a forwarder's large receipts shrink what its customers earn

**Found** by a model tester, with `own_receipts_shrink_reputation.py`. After 8 large receipts, 300 forwards earned 1% of their reputation.

**Cause.** Since [K301](K301.md), receipts entered the typical amount that weighs forwards. No release has this bug.

**Fix.** They no longer do; see [K322](K322.md).

**Test.** `large_receipts_do_not_lower_the_reputation_of_forwards` failed without the fix.
