# K201: Clients denied a payment in a damaged result file

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** `paymentstatus` said that a settled payment did not exist, although the node's 404 named the damaged file.

**Cause.** The client library turned every 404 into `None`. The 404 of `settle` and `cancel` named no file.

**Fix.** The library returns such a 404 as an error, and commands exit with 3 for it. `settle` and `cancel` name the file.

**Test.** `commands_name_a_damaged_file_that_may_hold_their_item` in the process tests.

**Cost.** None.
