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

## Versions that could not be joined, and forwards in the WAL

- **Found by:** The model developers of the second and the third fix.
- **Symptom:** The forwards stayed in `replaced.TIME` if the members had other frames or segments, if the primary had compacted the
  damaged file, or if it had lost the newest one. Those that the standby had only in its WAL were lost.
- **Cause:** Files were joined as bytes, and a snapshot replaced the WAL although the received history had a gap.
- **Fix:** Each missing forward is merged into the segment or compacted file that covers its index. The primary names its next index,
  so later forwards of a former primary are left out. The segment to which the primary appends is merged once it is complete, or before a
  takeover. If the history has a gap since the last checkpoint, the WAL's forwards are merged too. Only a file that contradicts the
  primary's, or has unconfirmed forwards, still goes to `replaced.TIME`.
- **Tests:** `takeover_has_the_forwards_that_only_the_wal_of_the_standby_had` and the extended
  `standby_keeps_the_history_files_that_the_primary_has_lost` fail without the fix.
  `takeover_has_every_settled_forward_that_either_member_had` uses the new parameters, so it was not run without it.
- **Cost:** The standby decodes the new part of the history, from its segment's start, at each checkpoint.
