# K7: the upfront fee of an unacknowledged add stays with its payer

**Found by** a model reviewer, in the documents of 0.3.0. It is fixed for a missed dispute window.

**Symptom.** A payer signs an add that never arrives, and then loses its disk or misses the dispute window. Its payee is not credited that add's upfront fee.

**A lost disk has no fix.**

1. A stores and signs an add, the network drops it, and A loses its disk.
2. A signs nothing, and loses its disk at the same time.

A's restored disk, B and the ledger are equal in both histories. Any rule credits B the same, but the fee is due only in 1. A second copy before each add would only move
the problem to the message that makes that copy.

**A missed dispute window has no fix at the payout.** The ledger sees B's evidence alone, which is equal in the same two histories with an outage of A in place of the loss.

**Fix.** A returns with its disk and knows the fees. It pays their sum by one late settle with a reserved id, and B books that as the upfront fee of one forward with `add_not_received`.

**Cost.** With default fees, A pays the ledger 1,000 msat to move about 10, once for each channel.

**Tests.** `upfront_fee_is_credited_although_its_payer_misses_the_dispute_window` fails without the fix, and the checker demands the exact sum. The expected failure for a lost disk is
`upfront_fee_of_an_undelivered_add_survives_the_loss_of_its_payers_disk`.
