# K75: a paid plain lock stays pending through a dispute window

**Found by** a model tester, on real processes.

**Symptom.** The first channel of a route was force-closed, and the receiver settled. The sender showed `pending`, without the preimage, until the payout.

**Cause.** On a frozen channel a sender does not trust the registration of a plain lock, which may be another payment's, and the payee sent no fulfill there.

**Fix.** The payee sends the fulfills of plain locks on a frozen channel too, and repeats them on each connection. A sender already accepted them in any state.
That alone passed in the simulator and failed on real processes, which dropped the connection at the close. They now keep it for such a channel.
Trusting the registration was rejected: the payee's evidence can hold a release that never arrived, and the sender would then pay a failed payment.

**Test.** `payment_with_a_plain_lock_settles_during_the_dispute_window` in `crates/sim/tests/sim/registrations.rs`, and the process test
`sender_learns_the_preimage_during_a_force_close`.

**Cost.** If the payee is unreachable or has a stale disk, the sender still waits for the payout.
