# K142: two forged HTLCs erase an honest peer's reputation

**Found** by a model tester, with `jamming/forged_price_erases_reputation.py`. A peer lost 89% for 2,262 msat, without congestion.

**Cause.** The fraction of the attacker's own small pair that an HTLC locked was applied to the outgoing peer's whole score. From one hop
further upstream, the forged price also forfeited an honest pair's reputation, for the reason in [K141](K141.md).

**Fix.** The outgoing peer forfeits the locked amount, not the fraction. K141's bound on that amount covers the longer routes.

**Test.** `forged_prices_forfeit_no_more_than_the_attacker_has_staked`, for 3 to 6 hops and each position of the forger.

**Cost.** A prepaid receiver loses its reputation more slowly.

**Rejected on paper.** If the peer forfeited only what the pair does, a receiver with reputation from other incoming channels would lose nothing.

**Remains.** The slow failures still lower the honest peer's allowance, until its next settled payments.
