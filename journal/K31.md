# K31: a restored node closes with an old release, and its absent peer loses the amount

**Found by** the simulator's campaign, in seed 120697147 of 0.3.0.

**Symptom.** C had released an HTLC, and B had failed it upstream. Someone else registered its plain lock. C was restored to before the release and force-closed, and B
missed the dispute window. The payout paid the HTLC from B's balance.

**Why the payout has no fix.**

1. C has released the HTLC in its lost period, and B holds the only copy of the release.
2. C has not released it, and has paid the other leg of a swap, whose registration makes it owed.

In both, C is restored from the same backup and B is down for the whole window. C's disk and the ledger are equal, so the payout is too. Not paying costs the honest C the amount in 2,
and lets any payer escape an owed HTLC by staying away. Waiting for B without a limit locks C's funds if B never returns.

**Fix.** B counts such an HTLC, and every other shortfall of the payout, in a negative overpayment. It then connects to C and sends that amount with its evidence. C bounds the refund
by its own signatures and the ledger's paid proofs, so B gets no more than the evidence would have given it in the window. C also pays the owed HTLCs that its backup lacks.
C stores only the late settles: B repeats its request on each connection, and the ledger applies each once. C's invoice with a plain lock becomes `outcome_unknown`
at such a payout, since it may be refunded.

**Tests.** The simulator's module `stale_closes`, whose tests fail without the fix. The checker now demands this refund, and caught a first version that sent no request
if the connection preceded the booking of the payout.

**Cost.** A ledger fee for the closer, one kind of message, and a connection while a refund is due.

**Limits.** Nothing forces a cheating C, which is why a node must reach the ledger within the dispute window. A cheating B can omit what it owes C, which is [K42](K42.md).
