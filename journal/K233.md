# K233: A reverted edit of the standby applied for good

**Found by** a model tester, on real processes of `9dd5b4a`.

**Symptom.** After two quick reloads of the standby, the node kept the value of the first.

**Cause.** Edits were differences from the last message of the primary, which did not have the first edit yet.

**Fix.** The standby remembers the edits that it has sent, and sends a revert like an edit. A value that returns from the primary counts as
an earlier version of its file.

**Test.** `edit_that_is_reverted_before_the_answer_of_the_primary_does_not_persist` in `node`. It was not run without the fix. The tester's
script showed the bug before the fix, and passes with it.

**Cost.** None.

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

## A revert that was logged too early

- **Found by:** The model developer of the first fix.
- **Symptom:** The standby logged `configuration reloaded` for a revert while the primary still applied the edit.
- **Cause:** The reverted file equalled the primary's last message, which the standby took for its confirmation.
- **Fix:** Each reload that changes a setting has an id, and is logged once a message of the primary has that id.
- **Test:** `revert_at_the_standby_is_reported_only_once_the_primary_has_applied_it`. It fails without the fix.
- **Cost:** One more field in each of the two messages.
