# Five failing campaign seeds

Each fails at `c55bb2d`. Later commits shift the schedules, so each cause has a directed test in `crates/sim/tests/sim`.

| seed | violation | cause | test |
| --- | --- | --- | --- |
| 9267467 | Both legs or neither | K29. A memory snapshot drops the swap's invoice, and the application pays before the incoming channel is rebuilt | `swap_keeps_both_legs_after_a_memory_snapshot_from_before_its_invoice` |
| 610276780 | Both legs or neither | K29. A backup drops the invoice, and the payment starts after the incoming leg has expired | `swap_keeps_both_legs_after_its_invoice_is_lost`, which existed |
| 610471128 | A failed payment is unpaid | K345. Two processes generate one key for one invoice. The first fails it, and the second pays | `key_that_one_process_reports_as_failed_is_not_settled_by_another` |
| 610442761 | Atomicity | The checker. It ended the drain while a restored forwarder was asking for the tag of a detached HTLC. It waited for that only if an invoice was `accepted`, and the receiver had lost its disk too | `drain_awaits_the_late_settle_of_a_lost_detachment` |
| 3900015396 | A settled payment is paid | A defect, below | `foreign_registration_of_a_plain_lock_does_not_settle_a_payment` |

A sender reported `settled` once its lock was registered before the last hop's expiry, because every hop is then owed. But a release voids a
registration. Only its receiver can open an attempt lock, and a node that knows the opening never releases. Anybody can register a plain lock, and
its receiver may not know. Here a third node registered, the paused receiver later released, and the sender had by then lost its decision
to pay with its disk.

A registration now confirms the settle of a plain lock only after its fulfill. Otherwise the payment shows its preimage, and stays `pending` until
the peer or a close has the settle.

Three more seeds failed only with a prototype of short expiries, which was not built. They reproduce on that prototype with a delta of 8 ticks and a window of 4 s.
Each has a second process of one node, and none depends on the expiries, which only shifted the schedule.

| seed | violation | cause |
| --- | --- | --- |
| 9119911 | A failed payment is unpaid | K345. Both processes generate the key `…-generated-1`. The first fails it, and the second pays |
| 9192980 | Both legs or neither | K29. The first process accepts the incoming leg. The second lacks that invoice, and pays before it has rebuilt the incoming channel |
| 9211035 | Both legs or neither | K29. The same, but the second process pays after the incoming leg has expired |
