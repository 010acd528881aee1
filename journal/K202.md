# K202: Closing a pipeline discarded commands that had arrived

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** Of 300 payments in the node's socket, 50 to 72 started.

**Cause.** The first result caused a reset, which ended the connection with its unread input.

**Fix.** While a pipeline has not reached the end of its request, its connection drops failed writes and outlives the reset.

**Test.** `closed_pipeline_still_starts_the_commands_that_have_arrived` in the process tests.

**Cost.** None.
