# K265: forged prices on a looped route erase an honest peer's reputation

**Found** by a model tester, with `jamming/looped_route_erases_reputation.py`. A peer lost 46% of its reputation to 50 HTLCs, and their holder nothing.

**Cause.** Unendorsed collateral was never forfeited. An HTLC that lost its endorsement in mid-route therefore cost the honest pairs before that
hop their collateral, and its holder none.

**Fix.** A slow failure forfeits collateral whether or not the HTLC is endorsed. A settled swap must stay free, so the holder could fulfill
slowly instead. A slow fulfill therefore forfeits at most one payment's reputation, for which it has paid a fee.

**Test.** `htlcs_that_lose_their_endorsement_forfeit_no_more_than_the_attacker_has_paid`.

**Cost.** A swap that locks collateral during a jam, and then fails, costs its receiver that collateral.

**Regression.** Since [K303](K303.md), an unendorsed HTLC forfeits at most one payment's reputation. If the HTLCs reached the last forwarder already unendorsed and
failed after 300 s, an honest peer forfeited 37,974 msat for the attacker's 20,000: `long_holds_that_arrive_unendorsed_forfeit_no_more_than_the_attacker_has_paid`.
That test now passes unchanged, because a forged price needs its sender's stake; see [K304](K304.md), whose remainder applies here too.

That test clears the endorsement itself, as a node of 0.3.0 can. A current node removes it only in its policy, and then refuses a stake above one payment.
`long_holds_forfeit_no_more_than_the_attacker_has_paid_wherever_a_forwarder_removes_the_endorsement` shows that for each forwarder of 3 to 6 hops. It passed
before this fix too, and failed without that refusal. Neither case was run on processes.

**Attempts that we did not keep.** Both pass the first test. If an unendorsed failure forfeits everything again, a swap that is cancelled after 400 s costs 7,344 msat, which is K303.
If no HTLC forfeits more than one payment, `prepaid_sink_locks_and_forfeits_only_its_own_reputation` fails: a prepaid jam could be repeated almost free.
