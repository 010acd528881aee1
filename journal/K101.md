# K101: A closed stdout turned a failure into status 0

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** `pay` exited with 0 for a failed payment if its reader had gone.

**Cause.** `write_stdout` ended the process at a broken pipe, before the command had returned its result.

**Fix.** It drops the output instead. Only `events` and `export` end early.

**Test.** `closed_stdout_does_not_change_the_exit_status` in the process tests.

**Cost.** None.
