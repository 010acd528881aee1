# K265: forged prices on a looped route erase an honest peer's reputation

**Found** by a model tester, with `jamming/looped_route_erases_reputation.py`. A peer lost 46% of its reputation to 50 HTLCs, and their holder nothing.

**Cause.** Unendorsed collateral was never forfeited. An HTLC that lost its endorsement in mid-route therefore cost the honest pairs before that
hop their collateral, and its holder none.

**Fix.** A slow failure forfeits collateral whether or not the HTLC is endorsed. A settled swap must stay free, so the holder could fulfill
slowly instead. A slow fulfill therefore forfeits at most one payment's reputation, for which it has paid a fee.

**Test.** `htlcs_that_lose_their_endorsement_forfeit_no_more_than_the_attacker_has_paid`.

**Cost.** A swap that locks collateral during a jam, and then fails, costs its receiver that collateral.

**Regression.** Since [K303](K303.md), an unendorsed HTLC forfeits at most one payment's reputation, and only a forwarder that removes the endorsement itself refuses
a high stake. If the HTLCs reach the last forwarder already unendorsed and fail after 300 s, an honest peer forfeits 37,974 msat for the attacker's 20,000:
`long_holds_that_arrive_unendorsed_forfeit_no_more_than_the_attacker_has_paid`, an expected failure. The original holds of 5 s pass. The test clears
the endorsement itself, and the case was not run on processes. No fix was attempted.
