# K217: `drain` succeeded although the node was not draining

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** After a takeover the command exited with 0, and the node accepted the next payment.

**Cause.** It followed the new primary, and checked only the HTLCs.

**Fix.** It checks the flag last, and fails if a takeover, a restart or another command has cleared it.

**Test.** `drain_fails_if_the_node_has_stopped_draining` in the process tests.

**Cost.** None.
