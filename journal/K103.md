# K103: honest nodes gave `unreadable_failure`

**Found by** a model tester, on real processes (`core/unreadable_failure_after_restart.py`).

**Symptom.** Of the failures that were in flight at a reconnection, all but 128 were unreadable, and the sender penalized an honest node.

**Cause.** A `Reestablish` has room for 128 failure packets, and a `Release` for 4,000. The others were dropped.

**Fix.** The others precede that message in `ExcessFailures`, which holds a full proof's 4,096 packets within 1 MiB. The payer retains at most one
for each of its HTLCs, until the next release or disconnection.

**Test.** `failures_of_a_full_channel_are_readable_after_a_reconnection` in the simulator. It fails without the fix.

**Cost.** A new message in wire version 4.
