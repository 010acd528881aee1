# K323: `settle` gave a false 409 while the ledger was paused

**Found by** a model tester, on real processes. 0.3.0 has it too.

**Symptom.** The ledger paused a few ticks before a hold's expiry. `settle` gave 409 "too soon to be claimed", and succeeded after the pause. A hold with the
action `settle` was not tried again, and expired.

**Cause.** The estimate of the tick runs on until the node notices a silent ledger, and the refusal relied on that estimate.

**Fix.** Only a tick that the ledger has reported makes the refusal final. Otherwise the node requests a heartbeat and gives 503, after which an automatic hold retries.

**Test.** `hold_settles_after_its_estimated_deadline_has_passed_in_a_pause_of_the_ledger`, in the simulator. It fails without the fix.

**Cost.** The first `settle` after a deadline can get 503 before the 409.

**Remains.** `late_failure_count` also compares the estimate, so with an expiry delta under about 8 s a pause of the ledger can count a timely failure as late.
The last reported tick would instead miss late failures, and the audit relies on that counter. No fix was attempted.
`timely_failure_in_a_pause_of_the_ledger_is_not_counted_as_late` is the expected failure, in the simulator.
