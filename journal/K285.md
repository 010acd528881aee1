# K285: a reservation blocked `cancel`

**Found by** a model tester. It was a regression of the fixes of [K1](K1.md) and [K27](K27.md), and is partly fixed.

**Symptom.** A payer reserved an invoice and vanished. `cancel` gave 503 until the reservation ended, and the invoice stayed payable. The payer could renew it.

**Cause.** `cancelled` is true only once no plain lock can arrive, and the node stored nothing about a request that came earlier.

**Fix.** The node stores the cancellation and answers 200. It grants no further reservation, and fails the reserved HTLC on arrival without showing `accepted`, on which an
application would pay the other leg. The invoice becomes `cancelled` when that HTLC or the reservation ends. Reporting it at once would reopen K27.

**Tests.** `cancelled_reservation_rejects_its_payment` and `cancelled_reservation_is_not_renewed` in the simulator. Both fail without the fix. The promise check bounds
the answer `open` as it bounded the 503.

**Cost.** `cancel` can answer 200 with `open`, so the promise that a 200 means `cancelled` is still broken. One stored byte has a third value.

**Remains.** The status waits: `reserved_invoice_is_reported_as_cancelled_at_once` is expected to fail. A hostile payer can extend that to 7,500 ticks, and can exclude
other payers until the invoice is cancelled or expires.

**Attempt to restore the promise.** With `cancel` reporting `cancelled` at once, `invoice_is_not_cancelled_while_a_restored_disk_could_settle_it` fails: the invoice is reported as `cancelled`, and paid after a restore.
That change was run and removed. The other promised answers were only reasoned about. A 503 must have no effect, so the payer could again renew its reservation or pay. `accepted` would report an HTLC that has not arrived, on which an application pays the other leg.
