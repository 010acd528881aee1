# K256: a damaged result file made the other member delete its intact records

- **Found by:** A model tester.
- **Symptom:** After one flipped bit at the standby and a switchover, no file of either member had 8 of 32 settled
  payments.
- **Cause:** Only a file of the same name was protected. The members can have the same records in a merge's inputs, in
  its output or in the WAL.
- **Fix:** The primary scans each result file before it first sends it, and each checkpoint names the damaged ones. For
  each new name, the standby keeps its WAL and result files in `replaced.TIME` before it writes the snapshot. The node
  does not read them: it reports the damage, and refuses the payments that the file could hold.
- **Test:** `obsolete_results_are_kept_once_if_the_primary_has_a_damaged_file`. It uses the new field, so it was not run
  without the fix.
- **Cost:** The primary reads each new result file twice.

## The kept records were not in the node

- **Found by:** The model developer of the first fix.
- **Symptom:** After a takeover, the node lacked payments that this member had had intact.
- **Cause:** They were only in `replaced.TIME`.
- **Fix:** Before it writes the snapshot, the standby rebuilds each damaged file from the readable blocks and its own WAL and result
  files. It accepts the result only if it has the checksum in the snapshot. Adding its own records unverified was rejected: a former
  primary can have results that its successor never confirmed.
- **Tests:** `takeover_has_the_results_that_are_damaged_at_the_primary`, which fails without the fix, and
  `damaged_file_is_rebuilt_from_an_earlier_state`.
- **Cost:** The standby acknowledges nothing during a rebuild, so a large file can cost it one session.
- **Remains:** A standby that was away may lack some records of a damaged block. The checksum then proves nothing, and its records of
  that file's damaged blocks stay in `replaced.TIME`. `damaged_block_is_rebuilt_from_a_state_that_has_a_part_of_it` is the
  expected-failure test.

## Zeros after a transient read error

- **Found by:** A model reviewer, as a lead.
- **Symptom:** The standby's copy of a result file stayed damaged although the primary could read its own again.
- **Cause:** A result file was sent once. A read error during that transfer was not reported in the same checkpoint.
- **Fix:** It is reported, and the primary verifies such a file again at each checkpoint, and sends it once it is readable.
- **Test:** `result_file_is_sent_again_after_a_transient_read_error`. It fails with the fix disabled.
- **Cost:** Each checkpoint reads a damaged file up to its first bad block.
