# K239: a catch-up overwrote result files of the standby's only snapshot

**Found** by a model tester: after a handover, an interrupted catch-up and `standby promote`, 8 of 16 payments were gone.

**Cause.** A new primary reuses file names that its predecessor has used for other content. The receiver renamed such a file
over the one that the stored snapshot lists.

**Fix.** A result file whose name exists waits in `checkpoint.staged`, and is renamed directly before the snapshot is written.
A new session discards the staged files.

**Test.** `result_file_is_replaced_only_together_with_the_snapshot`. It calls the new method, so it was not run without the fix.

**Cost.** Both versions take disk space during a catch-up.

## A crash between the renames and the snapshot

- **Found by:** The model developer of the first fix, by reading.
- **Symptom:** A promotion after such a crash had the old snapshot with the new files.
- **Cause:** The two steps were not atomic.
- **Fix:** The staging directory, now `results/.staged`, first records the WAL generation of its snapshot. The renames
  follow the snapshot. Each opening of a member's WAL completes them if the WAL has that generation, and discards the
  files otherwise.
- **Test:** `result_files_match_the_stored_snapshot_after_a_crash`. It calls the new functions, so it was not run
  without the fix.
- **Cost:** One more synced file in a checkpoint that replaces a result file.
