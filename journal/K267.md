# K267: large holds use up an honest forwarder's standing

**Found** by a model tester, with `jamming/large_holds_exhaust_standing.py`. A customer lost its endorsement in mid-route, and a jam took it from 10 of 10 to 0 of 30.

**Cause.** The risk of an endorsed HTLC is a quarter of its fee at each hop. Sixteen large holds that risked little at a cheap forwarder equalled
all of that forwarder's standing at the next one.

**Fix.** A peer's pending endorsed fees count as at most 256 times the new HTLC's own. An HTLC therefore stays endorsed, whatever others hold, once
its peer has paid 64 such fees. Collateral has the same bound.

**Test.** `large_holds_do_not_use_up_the_standing_of_a_forwarder`.

**Cost.** An attacker endorses a whole channel's slots after 64 payments, not 121.

**Rejected on paper.** With nominal fees, one tiny payment would endorse four HTLCs of any amount.

**Remains.** Such holds can still remove the endorsement of an HTLC whose fee exceeds 1/64 of all that its forwarder has paid.
