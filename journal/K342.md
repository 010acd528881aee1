# K342: tiny receipts multiply the collateral of a forwarder's forwards

**Found** by a model tester, with `small_receipts_inflate_collateral.py`. After 1,000 receipts of 1 sat beside 100 forwards, the largest payment that passed fell from 86% to 74% of a balance.

**Cause.** Since [K322](K322.md), each receipt counts as a whole payment, while the previous hop counts a tiny one as almost nothing. A node does not know that hop's typical amount.

**Fix.** A receipt counts in proportion if it is under both 50 sat and half of the node's typical amount. Doubling the collateral then means giving the node 200 sat for each of its forwards.

**Rejected.** The node's own typical amount alone is K322, in which a shop lost 74% of its reputation. A typical amount for each peer has the same fault, since large payments can come over that peer.
The previous hop could send its weight in the spare byte of an unpriced headroom, but a forged price would hide it. K322 remains possible for a shop whose receipts are under 50 sat.

**Test.** `tiny_receipts_do_not_raise_the_collateral_of_forwards`.
