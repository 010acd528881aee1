# K81: damage at the primary overwrites the standby's history

- **Found by:** A model tester.
- **Symptom:** After one flipped bit and a new session, neither member had the forwards.
- **Cause:** The standby replaced and deleted history files by their names and hashes alone.
- **Fix:** It first links each such file to a hidden name. After the checkpoint, a file with a forward that no other
  file has, and that retention has not removed, moves to `replaced.TIME`. Skipping damaged files at the primary was
  rejected: the standby would lack the forwards that were appended since.
- **Test:** `standby_keeps_the_history_files_that_the_primary_has_lost`.
- **Cost:** The standby decodes each history file before it deletes it. The kept forwards are not merged back into the
  history.
