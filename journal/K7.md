# K7: the upfront fee of an unacknowledged add stays with its payer

**Found by** a model reviewer, in the documents of 0.3.0. It is open.

**Symptom.** A payer signs an add that never arrives, and then loses its disk or misses the dispute window. Its payee is not credited that add's upfront fee.

**A lost disk has no fix.**

1. A stores and signs an add, the network drops it, and A loses its disk.
2. A signs nothing, and loses its disk at the same time.

A's restored disk, B and the ledger are equal in both histories. Any rule credits B the same, but the fee is due only in 1. A second copy before each add would only move
the problem to the message that makes that copy.

**A missed dispute window has no fix at the payout.** The ledger sees B's evidence alone, which is equal in the same two histories with an outage of A in place of the loss.

**It is not impossible afterwards.** A returns with its disk, knows the fee, and books it as `surplus_msat`. It could send that to B by a ledger transaction. With default fees
that costs 1,000 msat to move about 10, for an add on which B has spent nothing. This was rejected on paper, and not attempted.

**Test.** The expected failure `upfront_fee_is_credited_although_its_payer_misses_the_dispute_window`.
