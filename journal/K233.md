# K233: A reverted edit of the standby applied for good

**Found by** a model tester, on real processes of `9dd5b4a`.

**Symptom.** After two quick reloads of the standby, the node kept the value of the first.

**Cause.** Edits were differences from the last message of the primary, which did not have the first edit yet.

**Fix.** The standby remembers the edits that it has sent, and sends a revert like an edit. A value that returns from the primary counts as
an earlier version of its file.

**Test.** `edit_that_is_reverted_before_the_answer_of_the_primary_does_not_persist` in `node`. It was not run without the fix. The tester's
script showed the bug before the fix, and passes with it.

**Cost.** None.

**Remains.** The standby logs the second reload before the primary has applied it. The sent edits are only in memory, so the first edit
stays if the revert is lost with the connection and the standby restarts, or the primary starts a new revision, before the next session.
