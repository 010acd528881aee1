# K271: a failed new payment became `outcome_unknown` after a restore

**Found by** the analysis of [K150](K150.md), on real processes.

**Cause.** An attempt expired at a forwarder while the receiver still held it, so the retry got `invoice_payment_pending`. For an hour after a loss, that answer counted as
evidence of a forgotten payment of the same invoice.

**Fix.** After an expired attempt, that answer is an ordinary failure. An invoice that the lost period can have paid is still doubted by the times of [K26](K26.md).

**Test.** `retry_that_finds_its_own_expired_attempt_fails_after_a_restore` in the simulator. It fails without the fix.

**Cost.** None. The mark is not stored, so a sender that also restarts during the retry still reports `outcome_unknown`.
