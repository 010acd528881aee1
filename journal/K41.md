# K41: a cheater that knows a plain lock's preimage pays a cancelled invoice

**Found by** the simulator's campaign, in seed 120520237 of 0.3.0.

**Symptom.** A cheater registered the lock of a cancelled payment, in time for an earlier hop. The sender paid, and the settle reached the receiver. If that had
restarted since, its invoice changed from `cancelled` to `settled`, although its disk was intact.

**Cause.** The receiver took the settle as proof that a rollback had hidden its own fulfill. That holds only for a preimage that nobody else knows.

**Fix.** A cancelled invoice that was made from a hash keeps its status, unless it is restored or its cancellation is provisional. The amount is `surplus_msat`.

**Test.** `cancelled_invoice_stays_cancelled_if_it_is_paid_after_a_restart` in `crates/sim/tests/sim/registrations.rs`.

## `cancelled` waits for the route

**Cause.** The receiver reported `cancelled` once its own payer had removed the HTLC. A payer further upstream could still lack the release. A registration then charged the sender,
and a forwarder kept the amount.

**Fix.** A forwarder detaches a failed forward with a plain lock, so a settle follows it to the receiver. The invoice stays `accepted` until that settle arrives, the route has ruled it
out, or the lock is unregistered at the end of the reservation. Keeping the HTLC in its channel was rejected, since any sender could then lock a forwarder's funds without a slot.

**Failed attempts.** The first version had no timeout for a registered lock. Behind a cheater or a lost disk the invoice then stayed `accepted` for good, and the checker failed five tests. The second
did so for a restored receiver, in seed 450. Such a hold now becomes `outcome_unknown`.

**Tests.** `cancellations` in the simulator. `registration_that_charges_the_sender_of_a_cancelled_hold_settles_its_invoice` and
`forwarder_keeps_no_cancelled_payment_that_another_invoice_with_its_hash_has_charged` fail without the fix. The campaign and the promise check wait for the new timeouts before they judge an
unfulfilled hold after a fault or a close, and two directed tests have longer outages, to reach `cancelled`.

**Cost.** Such a cancellation needs the ledger, and a notice and a heartbeat for each hop. If a node on the route is away or has lost data, it comes up to 512 ticks after the first hop's expiry.
A hostile payer can make a forwarder keep the record of a failed plain lock, as it could that of a fulfilled HTLC.

**Remainder.** A registration can still override a `cancel` request, although both ends then report `settled`: `cheaters_registration_does_not_charge_a_cancelled_payment`. The status `cancelled` is
still false if the settle is over 2,016 ticks late, or the HTLC never reached the receiver.

A model reviewer proposed that the lock commit to a cancellation key, and that the ledger order a cancellation against any registration. This was not attempted. It changes the signed form of an HTLC,
and by reading it does not cover one that the receiver never sees.
