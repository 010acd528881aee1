# K27: an invoice with a plain lock was paid after it was reported `cancelled`

**Found by** the fault campaign, in seeds 120535719 and 120563864 of `2e94297`.

**Cause.** A copy of a crashed node's files held an unsynced acceptance or `settleinvoice`. The original lacked it, and cancelled the invoice. After a missed
grant the copy withdrew only the holds with an attempt lock.

**Fix.** It also withdraws a hold with a plain lock whose HTLC is in the last record, the only one that can be unsynced. That HTLC is not released before its expiry,
so the registration of a swap's other leg still pays it.

**Test.** `unsynced_acceptance_of_a_plain_lock_is_neither_cancelled_nor_settled`, and `unsynced_settle_command_does_not_pay_a_cancelled_invoice`, which failed without this fix.

**A second form.** An application cancelled an open invoice while an HTLC was on its way, restored a backup and called `settleinvoice`. The restored node cannot refuse:
it sees the same as if its lost period had accepted that HTLC, and the application had paid the other leg elsewhere.

The [reservation](K1.md) now tells a receiver when such an HTLC can exist. Until it arrives or the reservation ends, the open invoice does not become `cancelled`.
The test is `invoice_is_not_cancelled_while_a_restored_disk_could_settle_it`, and the checker has lost its exception.

**Cost.** `cancel` waits for the HTLC, normally one round trip. If that is lost, a cancelled or expired invoice stays `open` until the reservation
ends: up to 512 ticks after the payer's expiry, or 7,500 ticks after a hostile payer's last request.

**A third form.** An invoice that settles by itself does not wait, or any payer could keep it payable. It has a plain lock only as the outgoing leg of a swap. Its node has
paid nothing for that HTLC, so `settleinvoice` no longer adopts one after a restore. `cancelled_invoice_that_settles_by_itself_is_not_paid_by_a_swap_leg` fails without that.

**Remains.** A cancellation during a hidden rollback is K25.

The test of the second form was not run without its fix.
