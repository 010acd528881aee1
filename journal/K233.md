# K233: A reverted edit of the standby applied for good

**Found by** a model tester, on real processes of `9dd5b4a`.

**Symptom.** After two quick reloads of the standby, the node kept the value of the first.

**Cause.** Edits were differences from the last message of the primary, which did not have the first edit yet.

**Fix.** The standby remembers the edits that it has sent, and sends a revert like an edit. A value that returns from the primary counts as
an earlier version of its file.

**Test.** `edit_that_is_reverted_before_the_answer_of_the_primary_does_not_persist` in `node`. It was not run without the fix. The tester's
script showed the bug before the fix, and passes with it.

**Cost.** None.

**Remains.** The standby logs the second reload before the primary has applied it.

## A revert that was lost with the connection

- **Found by:** The model developer of the first fix.
- **Symptom:** The first edit stayed if the standby restarted, or the primary began a new revision, before the next
  session.
- **Cause:** Only the standby's memory told its own edit from one of the primary.
- **Fix:** The primary names the keys that it has taken from the standby, until a reply shows that the standby has
  stored them.
- **Test:** `edit_that_is_reverted_at_a_restart_before_the_answer_of_the_primary_does_not_persist`. It was not run
  without the fix.
- **Cost:** One more field in a message.
