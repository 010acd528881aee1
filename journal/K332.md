# K332: a restored node restarts needlessly at a cooperative close

**Found by** the fault campaign, in seed 1010839913. It is simulated.

**Symptom.** A restored node exited as after a rollback of its memory, and its new open invoices became `outcome_unknown`.

**Cause.** Its lost period had agreed to close. The peer's `Reestablish` verified the channel, but the session ended in the same cycle, before the node had agreed again. The peer then submitted
the agreement, which was a signature that a verified channel lacked.

**Fix.** A stale channel repeats the agreement at the moment that it is verified.

**Test.** `close_by_the_agreement_of_a_lost_period_causes_no_restart` in the simulator, which fails without the fix.
