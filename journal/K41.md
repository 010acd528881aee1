# K41: a cheater that knows a plain lock's preimage pays a cancelled invoice

**Found by** the simulator's campaign, in seed 120520237 of 0.3.0.

**Symptom.** A cheater registered the lock of a cancelled payment, in time for an earlier hop. The sender paid, and the settle reached the receiver. If that had
restarted since, its invoice changed from `cancelled` to `settled`, although its disk was intact.

**Cause.** The receiver took the settle as proof that a rollback had hidden its own fulfill. That holds only for a preimage that nobody else knows.

**Fix.** A cancelled invoice that was made from a hash keeps its status, unless it is restored or its cancellation is provisional. The amount is `surplus_msat`.

**Test.** `cancelled_invoice_stays_cancelled_if_it_is_paid_after_a_restart` in `crates/sim/tests/sim/registrations.rs`.

**Remainder.** The sender is still charged: `cheaters_registration_does_not_charge_a_cancelled_payment`. That has no fix while a cancellation needs no ledger transaction.
Take a payer P whose payee Q has acknowledged an HTLC and is then silent beyond the dispute window.

1. The receiver has accepted the payment, and the other leg of its swap has registered the lock in time. Q has paid its own payee.
2. The receiver has cancelled, Q has signed a release that did not arrive, and the cheater has registered the lock at the same tick.

P and the ledger see the same proofs and the same registration. Its author does not help: a swap's other leg is registered by a node that P does not know, and the
receiver need not be online. In 1 the HTLC must be paid, or the honest Q loses the amount. It is therefore paid in 2. Afterwards the amount cannot be returned
to the sender for certain, because the cheater can be a node in between.

A model reviewer has shown that it is not impossible without that assumption. The lock could commit to a cancellation key, and `cancelled` could wait until the ledger has
ordered the cancellation against any registration. This was not attempted.

The new directed tests were not run without the change.
