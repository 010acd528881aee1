# K27: an invoice with a plain lock was paid after it was reported `cancelled`

**Found by** the fault campaign, in seeds 120535719 and 120563864 of `2e94297`. It is partly fixed.

**Cause.** A copy of a crashed node's files held an unsynced acceptance or `settleinvoice`. The original lacked it, and cancelled the invoice. After a missed
grant the copy withdrew only the holds with an attempt lock.

**Fix.** It also withdraws a hold with a plain lock whose HTLC is in the last record, the only one that can be unsynced. That HTLC is not released before its expiry,
so the registration of a swap's other leg still pays it.

**Test.** `cancelled_invoice_with_a_plain_lock_is_not_paid`, which was an expected failure.

**Remains.** An application that cancels an open invoice, restores a backup and then calls `settleinvoice` for it, while a payer's HTLC is an orphan, is paid.
The disk and the peer are the same as if the lost period had accepted that HTLC and the application had paid the other leg elsewhere, where a refusal would lose the amount.
