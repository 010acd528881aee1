# K303: a cancelled swap costs its receiver a third of its reputation

**Found** by a model tester, with `jam/cancelled_swap_forfeits_reputation.py`. There was no attacker, and the repeated swap was refused.

**Cause.** Since [K265](K265.md), an unendorsed HTLC that failed after 1 s forfeited all of its collateral. One large swap has a price by itself.

**Fix.** An unendorsed HTLC forfeits at most one payment's reputation. K265's loop stays fixed because a forwarder that removes an endorsement
refuses the HTLC if the earlier hops have staked more than that.

**Test.** `cancelled_swap_forfeits_at_most_one_payment_and_can_be_repeated` failed without the fix.
K265's test cleared the endorsement itself, between two forwarders. It now has a forwarder remove it, tries 12 prices, and fails without the new refusal.
The earlier scenario is a separate test, which [failed with long holds](K265.md) until the second fix of K304.

**Cost.** A prepaid receiver repeats an unendorsed jam of a few large HTLCs almost free, as in 0.3.0. It gets at most half of the reserve.
A payment with a high price is refused where it loses its endorsement. It can still be sent unendorsed.
