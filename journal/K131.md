# K131: a close behind a failed HTLC took the channel out of service

**Found by** a model tester, on real processes (`protocol/close_waits_out_of_service.py`).

**Symptom.** A restarted forwarder retains a failed HTLC until its sender returns. A cooperative close of that channel refused all payments
meanwhile, named no HTLC and could not be cancelled.

**Cause.** The close ignored failed HTLCs and sent its final `Shutdown`, but the agreement needs empty proofs.

**Fix.** The close, at either end, and the warning of `closechannel` count every HTLC in the channel.

**Test.** `channel_works_while_its_close_waits_for_a_failed_htlc` in the simulator. It fails without the fix.

**Cost.** A close directly after a failure takes up to 200 ms longer.
