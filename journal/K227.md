# K227: an attempt that expires on its last hop, or with a plain lock, is not retried

**Found by** a model tester, on real processes.

**Symptom.** One link stalled, and the payment failed as `expired` after one of eight attempts, although another route was healthy.

**Cause.** The sender took every expiry on the last hop for the receiver's decision. It never retried a plain lock, lest a swap's leg outlast the other.

**Fix.** The hop's payer reports whether the add was acknowledged, and the sender avoids a last channel that did not deliver it. A receiver that held the HTLC
still ends the payment, since a retry would only be rejected. A plain lock is retried: since [K70](K70.md) each attempt of a leg is bounded, and the expired
hops can no longer become owed. No attempt follows once a given `expiry_tick` has passed.

**Test.** `attempt_that_expires_on_the_last_hop_is_retried_unless_the_receiver_held_it` and
`plain_lock_that_expires_at_a_hung_forwarder_is_retried_within_its_expiry` in `crates/sim/tests/sim/payment_flow.rs`.

**Cost.** A payment to a hung receiver can wait for one expiry on each of its channels that still looks usable.

The new directed tests were not run without the change.
