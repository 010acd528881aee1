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

## The kept forwards were not in the history

- **Found by:** The model developer of the first fix.
- **Symptom:** After a takeover, `listforwards` lacked forwards that this member had had intact.
- **Cause:** Their file was only in `replaced.TIME`.
- **Fix:** The standby puts its version back, followed by the bytes that the primary has appended since, if the result
  has every forward of both. A file that the primary has lost returns whole, unless it was the newest. The same happens
  before a takeover or a promotion. Versions that group their forwards into other frames, as after an earlier takeover,
  cannot be joined if each has forwards that the other lacks; they still go to `replaced.TIME`.
- **Test:** `takeover_has_the_forwards_that_are_damaged_at_the_primary`. It fails without the fix.
- **Cost:** A file that the primary has lost is decoded and written again at each checkpoint.
