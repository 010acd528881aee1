# K93: after a restore and a restart, a late peer made newer invoices unknown

**Found by** a model tester, on real processes (`storage/restart_after_restore.py`).

**Symptom.** A restored node created an invoice and was restarted. When an absent peer returned, that invoice became `outcome_unknown`.

**Cause.** The peer's evidence had no date. It could be from the known loss, or from a hidden rollback at the restart, so the node assumed
a second loss.

**Fix.** Each end of a channel stores the last incarnation from which it has received an update, a release or a fulfill, and returns it in its
`Reestablish`. A stale disk stores its first incarnation after the loss. Evidence from before that starts no new lost period. Neither does that
of a channel that was frozen before the start. A peer that lies about the date gains nothing over withholding or showing its evidence.

Trusting the witness was rejected, because a power loss erases it. Ignoring all such evidence would hide the second loss of
`rollback_of_a_stale_disk_extends_the_lost_period`.

**Test.** `late_evidence_of_a_known_loss_keeps_the_invoices_from_before_a_restart` in the simulator. It fails without the fix.

**Cost.** Eight bytes in a `Reestablish`, and two kinds of stored entry: wire and storage version 4.

**A second form.** The ledger's evidence has no date, so a stale channel that was first found closed after a restart started a new lost period. The witness now rules that out
unless a start since the restore had none. `payout_after_a_witnessed_restart_shows_no_new_loss` fails without that.

**Remains.** The same after a crash with a reboot: `payout_after_a_reboot_shows_no_new_loss` is the expected failure.
