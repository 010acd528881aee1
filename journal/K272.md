# K272: a sender's restart loses its granted reservation

**Found by** a model tester. It was a regression of K1's fix.

**Symptom.** A sender restarted during the reservation of a payment's last attempt. The payment failed as `no_route`, and its invoice stayed reserved.

**Cause.** The drain received the grant and delayed the plain lock. The attempt count was stored, but the grant was not.

**Fix.** The new entry `GrantedReservation` stores it; no existing encoding changes. A restored grant is used only once the disk is verified, because a rollback
could hide an HTLC that has used it. Otherwise, or if it no longer covers the expiry, the sender requests it again, even after its last attempt.

**Test.** `last_attempt_continues_after_a_restart_that_follows_its_grant`, which failed without the fix. The tester's script was not rerun with this commit.

**Cost.** A repeated request pays a third upfront fee, within the fee limit. It counts as an attempt, so `attempt_count` can exceed `max_attempt_count`.
A first version did not count it, which the checker refused.
