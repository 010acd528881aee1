# K342: tiny receipts multiply the collateral of a forwarder's forwards

**Found** by a model tester, with `small_receipts_inflate_collateral.py`. After 1,000 receipts of 1 sat beside 100 forwards, the largest payment that passed fell from 86% to 74% of a balance.

**Cause.** Since [K322](K322.md), each receipt counts as a whole payment, while the previous hop counts a tiny one as almost nothing. A node does not know that hop's typical amount.

**Not fixed.** The one alternative that we ran, the node's own typical amount, is K322, in which a shop lost 74% of its reputation. We kept the refusal as the lesser harm.
A typical amount for each peer needs a new stored value, and was not attempted.

**Test.** `tiny_receipts_do_not_raise_the_collateral_of_forwards` is expected to fail.
