# K274: a payment that was pending at an upgrade ignored its timely registration

**Found by** a model tester, on real processes. It was a regression of K20's fix.

**Symptom.** The invoice was `settled`, and the payment stayed `pending` until its first hop returned.

**Cause.** An attempt of storage formats 1 to 3 lacks the last hop's expiry, so no registration counted as timely.

**Fix.** That expiry is the HTLC's own on a route of one hop, and otherwise the payment's `expiry_tick` if it has one.

**Test.** `registration_settles_an_attempt_that_was_stored_without_its_final_expiry` in the simulator, on a snapshot from which the field is
removed. It fails without the fix.

**Cost.** None.

**Remainder.** Such an attempt with several hops and no `expiry_tick` still waits for its peer or a close, since nothing stored bounds its last expiry.

The remainder has the expected failure `registration_settles_a_stored_attempt_with_several_hops_and_no_given_expiry`, in the simulator.
