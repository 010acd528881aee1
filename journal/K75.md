# K75: a paid plain lock stays pending through a dispute window

**Found by** a model tester, on real processes.

**Symptom.** The first channel of a route was force-closed, and the receiver settled. The sender showed `pending`, without the preimage, until the payout.

**Cause.** On a frozen channel a sender does not trust the registration of a plain lock, which may be another payment's, and the payee sent no fulfill there.

**Fix.** The payee sends the fulfills of plain locks on a frozen channel too, and repeats them on each connection. A sender already accepted them in any state.
That alone passed in the simulator and failed on real processes, which dropped the connection at the close. They now keep it for such a channel.
Trusting the registration was rejected: the payee's evidence can hold a release that never arrived, and the sender would then pay a failed payment.

**Test.** `payment_with_a_plain_lock_settles_during_the_dispute_window` in `crates/sim/tests/sim/registrations.rs`, and the process test
`sender_learns_the_preimage_during_a_force_close`.

**An unreachable payee.** The sender then still waited. The registry's answer now lists the owed plain locks that the payee's evidence claims, which the payout will pay,
and the sender takes that as the fulfill. The test is `evidence_of_an_unreachable_payee_decides_a_plain_lock_during_the_dispute_window`.

**Remainder.** If the payee is unreachable and has submitted no evidence by the expiry, the sender waits for the payout. A payee that will submit a release and one
that will submit none look the same until then, and the payment fails in one history and is paid in the other.

The test of an unreachable payee was not run without its fix.
