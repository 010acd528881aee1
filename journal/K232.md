# K232: An old edit undid a newer setting

**Found by** a model tester, on real processes of `9dd5b4a`.

**Symptom.** Both files were edited and only the primary was reloaded. A later restart of the standby applied that edit over a newer value.

**Cause.** A member saw an edit only at its own reload or start, however old it was. The primary had the same fault.

**Fix.** When the other member changes a key, a member reads its own file. If that has the key's old or new value, it is no longer an edit.
Any other value stays an edit, because the node has not had it.

**Test.** `edit_of_both_files_does_not_undo_a_newer_value_at_a_later_reload` in the process tests.

**Cost.** A read of the configuration file for each new revision or reply.

**Remains.** A file that does not parse at that moment keeps its edit.

No fix was attempted for that. When the file parses again, the member cannot tell whether the value preceded the newer one, or was
written with the correction. `edit_in_a_file_that_was_invalid_does_not_undo_a_newer_value` is its expected-failure test.
