# K46: a restored copy reported `cancelled` for an invoice that another payer had paid

**Found by** a model reviewer, in seed 510652138 of `2e94297`.

**Cause.** The copy's unsynced record held both the acceptance and the failure of a hold. The original lacked it, so its invoice was open and was paid.
After the missed grant, the copy withdrew only the holds that could still be paid. It kept this one, and cancelled the invoice at the HTLC's removal.
Earlier directed tests missed it, because their holds had not failed.

**Fix.** A missed grant withdraws every unpaid hold with an attempt lock. [K27](K27.md) extends that to plain locks.

**Test.** `invoice_whose_unsynced_hold_has_failed_is_not_cancelled`, in the simulator. It was not run without the fix.
