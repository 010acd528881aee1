# K239: a catch-up overwrote result files of the standby's only snapshot

**Found** by a model tester: after a handover, an interrupted catch-up and `standby promote`, 8 of 16 payments were gone.

**Cause.** A new primary reuses file names that its predecessor has used for other content. The receiver renamed such a file
over the one that the stored snapshot lists.

**Fix.** A result file whose name exists waits in `checkpoint.staged`, and is renamed directly before the snapshot is written.
A new session discards the staged files.

**Test.** `result_file_is_replaced_only_together_with_the_snapshot`. It calls the new method, so it was not run without the fix.

**Cost.** Both versions take disk space during a catch-up. The renames and the snapshot are not atomic: a crash between them,
followed by a forced promotion, still has the old effect.
