# K298: an invoice was `cancelled` while a rollback hid its reservation, and was then paid

**Found by** the fault campaign: 8 of the 10 failures in 600,000 seeds of `5fd7b07` had this report. Five were traced, such as 810487231.

**Symptom.** A machine returned to a disk from before a reservation, a fraction of a second earlier. The open invoice expired or was cancelled. A peer then revealed the rollback,
the invoice became `outcome_unknown`, and `settleinvoice` adopted its HTLC.

**Cause.** The cancellation of [K27](K27.md) waits only for a reservation that the disk has.

**Fix.** After a start without a witness, a stored open invoice made from a hash counts as reserved. That ends when every channel is verified, or when an honest reservation
from before the start would have ended.

**Tests.** `invoice_is_not_cancelled_while_a_rollback_can_hide_its_reservation` in the simulator fails without the fix.
`cancellation_after_a_reboot_waits_until_the_peers_answer_or_a_reservation_would_end` bounds the wait.

**Cost.** After a crash with a reboot, an absent peer delays such a cancellation by up to 3,012 ticks from each start.

**Remains,** as part of K25: a return to a memory snapshot, an accepted invoice, and a hold invoice with its own preimage.
