# K102: one forward has two rows

**Found by** a model tester, on real processes. It is open.

**Symptom.** A forwarder restarted, failed an expired forward, and then received its settle. The history had a `failed` and a `settled` row, and both totals counted it.

**Cause.** The failure is booked at the release or the detachment, although a settle overrides both.

**Failed attempt.** The row waited while a settle could still pay the successor. A detached HTLC can stay for good, so its row and its
fee never reached the history ([K248](K248.md)). The promise check's `faults` and the upgrade check failed, and the campaign passed
only with a weaker fee check. That was worse than a second row, and is reverted. A settled row that supersedes the failed one is untried.

**Test.** `forward_that_is_settled_after_its_failure_has_one_event` in the simulator, which is expected to fail.
