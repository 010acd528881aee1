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
