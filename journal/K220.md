# K220: an interrupted catch-up marked the replica's own disk as replaced

**Found by** a model tester, on real processes (`services/trust_disk_after_interrupted_catch_up.py`).

**Symptom.** After a power loss, two of three replicas ran on their newest disks after `trust-disk`, and gave no service. One had
marked its disk as incomplete.

**Cause.** A catch-up raised its incarnation on the other replicas before it stored it. After an interruption, it took its own number
for that of another disk.

**Fix.** The incarnation is stored before it is announced. A disk that really was replaced is marked as incomplete before it takes a
new number, so that number cannot make it trustworthy.

**Test.** `interrupted_catch_up_leaves_a_disk_that_can_be_trusted` in `sablewire-ledger`. It fails without the fix. Its first version
passed without the fix, probably because the missing replica had the newest log, so the catch-up failed before the raise.

**Cost.** One more write for each catch-up.
