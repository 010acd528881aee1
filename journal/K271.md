# K271: a failed new payment became `outcome_unknown` after a restore

**Found by** the analysis of [K150](K150.md), on real processes.

**Cause.** An attempt expired at a forwarder while the receiver still held it, so the retry got `invoice_payment_pending`. For an hour after a loss, that answer counted as
evidence of a forgotten payment of the same invoice.

**Fix.** After an expired attempt, that answer is an ordinary failure. An invoice that the lost period can have paid is still doubted by the times of [K26](K26.md).

**Test.** `retry_that_finds_its_own_expired_attempt_fails_after_a_restore` in the simulator. It fails without the fix.

**A regression of that fix** widened K26, as a model developer found by reading. Those times are incomplete while a channel is stale. With the receiver's clock ahead, a repeated request whose first attempt
expired was `failed`, while the receiver held the payment of the lost period. The answer is now an ordinary failure only once every channel is verified.
`expired_attempt_does_not_hide_a_lost_payment_on_a_stale_channel` fails without that condition. K26's other triggers, a closed channel and a peer that has lost its disk, still apply to such a retry.

**Cost.** The mark is not stored, so a sender that also restarts during the retry still reports `outcome_unknown`. So does one with an unverified channel.
