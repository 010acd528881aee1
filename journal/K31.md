# K31: a restored node closes with an old release, and its absent peer loses the amount

**Found by** the simulator's campaign, in seed 120697147 of 0.3.0. It is open.

**Symptom.** C had released an HTLC, and B had failed it upstream. Someone else registered its plain lock. C was restored to before the release and force-closed, and B
missed the dispute window. The payout paid the HTLC from B's balance.

**Why the payout has no fix.**

1. C has released the HTLC in its lost period, and B holds the only copy of the release.
2. C has not released it, and has paid the other leg of a swap, whose registration makes it owed.

In both, C is restored from the same backup and B is down for the whole window. C's disk and the ledger are equal, so the payout is too. Not paying costs the honest C the amount in 2,
and lets any payer escape an owed HTLC by staying away. Waiting for B without a limit locks C's funds if B never returns.

**It is not impossible afterwards.** If B returns, it can show C that release with C's own signature, and an honest C could refund the amount by a late settle. That needs a message
for closed channels, and was not attempted. Nothing could force a cheating C, which is why a node must reach the ledger within the dispute window.

**Test.** The expected failure `close_with_an_old_release_costs_the_absent_peer_nothing`.
