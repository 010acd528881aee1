# K71: a swap's outgoing leg is sent after its incoming leg has expired

**Found by** a model tester, on real processes.

**Symptom.** After a restart the outgoing leg waited for the incoming leg's channel. It was sent and paid when the incoming leg expired.

**Cause.** The guard let a `Cancelled` invoice pass, and applied only to invoices from before the start.

**Fix.** `find_incoming_leg` classifies every state of the invoice and its HTLC, and an attempt needs one that is held or has not arrived yet.
The reverse order had the same effect: a cancellation, or the action `fail`, released the incoming leg while the outgoing one was in flight.
Such an HTLC is now `Rejected` until the outgoing leg ends, and is paid if that is. The initiator, whose own payment expires later, still cancels at once.

**Test.** `outgoing_leg_that_waits_after_a_restart_fails_with_the_incoming_leg`, `outgoing_leg_of_a_cancelled_swap_is_refused` and
`cancellation_waits_for_the_outgoing_leg` in `crates/sim/tests/sim/swaps.rs`.

**Cost.** A node cannot pay a hash whose own invoice was accepted and then cancelled, or has an unknown outcome. Each payment looks up its hash among the invoices.
