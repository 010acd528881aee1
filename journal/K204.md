# K204: Commands exited with 2 while a pair had no primary

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** The same command exited with 2 or 3, depending on the member that it had tried last.

**Cause.** `not_primary` counted as a rejected request.

**Fix.** It gives status 3.

**Test.** `command_exits_with_status_3_while_no_member_is_the_primary` in the process tests.

**Cost.** None.
