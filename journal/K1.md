# K1, K30: two payers of one plain lock are both charged

**Found by** the simulator's campaign, whose checker then excused it. A model reviewer listed it as a bug.

**Symptom.** Two nodes paid one invoice that was made from a hash. An outage, a force-close (K1) or a lost disk (K30) kept the refusal from the second
payer until the expiry. Both were charged, and a forwarder kept the second amount.

**Cause.** Both HTLCs had the payment hash as their lock, so the registration for one made the other owed.

**Fix.** A sender uses a plain lock only under the receiver's [reservation](../docs/protocol.md#reservations), which one payer holds at a time. A second
payer's HTLC has a lock that nobody can open. Locks, invoices and the ledger are unchanged, so the swap rules are too, and issued invoices are covered.

These designs were rejected on paper:

| design | why |
| --- | --- |
| An attempt lock that the outgoing leg reuses | A leg on another node does not know the secret, nor does a provider that has lost its disk. Both would lose the amount where a shared registration pays them today |
| The same with a public salt | It solves the lost disk, but not the leg on another node of a program that follows the released documents |
| The receiver binds the accepted lock to the hash on the ledger | It would also close the remainder below, unless the payment was accepted. Every acceptance would need a ledger transaction, and `accepted` would wait for it |
| A forwarder waits for its payee before it pays a registered plain lock | A payee could hold funds beyond the expiry, and a force-close still pays it |

The first version widened K29: a backup that held only the outgoing leg's reservation let a cancellation release the incoming leg (seed 601071364). The cancellation
of a restored invoice now waits for every outgoing HTLC that the lost period may have sent with its lock.

**Test.** `crates/sim/tests/sim/reservations.rs`, whose first two tests were the expected failures, and
`cancellation_waits_for_the_outgoing_leg_of_a_lost_period`. The checker has no exception for a second payer any more. Without the fix, 26 of 20,000 seeds
from 601,000,000 then failed, 9 of them with intact disks and honest nodes. With it 9 of 150,000 failed, each with a lost disk or a second process.

**Cost.** Each attempt with a plain lock takes a second round trip and upfront fee, and leaves a failed forward in each forwarder's history. It needs its
sender to run until the grant. A payer that reserves and then fails excludes others for up to 512 ticks beyond its expiry. In the campaign, 0.47 swaps complete in
each schedule, where 0.50 did. Other payments send the same messages as before; they were not timed.

**Remainder.** A reservation covers one invoice. If two receivers have invoices with one hash, a registration for one still charges an undelivered or
refused payment of the other, if an outage delays its release: `undelivered_payment_is_not_charged_by_another_invoice_with_its_hash`. An accepted one now [reaches its receiver](K41.md). A swap does not meet this, because its preimage is
revealed only after both legs were accepted. An HTLC that is in flight at the upgrade has no reservation. A sender's own retry still shares its lock, so a forwarder that
restores an abandoned fork can lose the amount (K30).
