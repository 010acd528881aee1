# K232: An old edit undid a newer setting

**Found by** a model tester, on real processes of `9dd5b4a`.

**Symptom.** Both files were edited and only the primary was reloaded. A later restart of the standby applied that edit over a newer value.

**Cause.** A member saw an edit only at its own reload or start, however old it was. The primary had the same fault.

**Fix.** When the other member changes a key, a member reads its own file. If that has the key's old or new value, it is no longer an edit.
Any other value stays an edit, because the node has not had it.

**Test.** `edit_of_both_files_does_not_undo_a_newer_value_at_a_later_reload` in the process tests.

**Cost.** A read of the configuration file for each new revision or reply.

## An invalid file, or a lost link

- **Found by:** The model developer of the first fix. A model reviewer proposed the remedy.
- **Symptom:** The old edit still applied if the file did not parse when the other member changed the key, or if this member
  missed the intermediate value.
- **Cause:** An edit was discarded only if it equalled a value that this member had seen.
- **Fix:** Any edit that awaits a reload conflicts with the other member's change of its key, and is discarded with a warning. While a file
  is invalid, the member stores the changed keys for its next valid version. Each key has an id of its last change, so a standby
  also sees one that was reverted in its absence.
- **Tests:** `edit_in_a_file_that_was_invalid_does_not_undo_a_newer_value` and
  `edit_of_an_absent_standby_does_not_undo_a_revert_at_the_primary`. Both fail without the fix.
- **Cost:** A discarded edit that was meant to be the newer one must be made again.
