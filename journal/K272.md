# K272: a sender's restart loses its granted reservation

**Found by** a model tester. It was a regression of K1's fix.

**Symptom.** A sender restarted during the reservation of a payment's last attempt. The payment failed as `no_route`, and its invoice stayed reserved.

**Cause.** The drain received the grant and delayed the plain lock. The attempt count was stored, but the grant was not.

**Fix.** The entry `GrantedReservation` stores it. A rollback could hide an HTLC that has used a restored grant, so the sender uses that only if its witness
or its peers show that the disk is current. Otherwise it requests the grant again in a new attempt. If it has none left, it waits 10 s for its peers, and then fails.

**Failed attempts.** The first fix ignored the witness, and repeated the request even after the last attempt, so `attempt_count` exceeded `max_attempt_count`.
Not counting that request was refused by the checker, since its upfront fee then belongs to no attempt.

**Test.** `last_attempt_continues_after_a_restart_that_follows_its_grant`, which fails with the first fix.

**Cost.** A last attempt fails with `node_unavailable` if its sender crashes and reboots after the grant, and one of its peers stays away.
