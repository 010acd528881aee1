# K286: a new hosted standby reported that the primary had lost data

- **Found by:** A model tester, as a lead.
- **Symptom:** Its first session logged that warning, and wrote a `replaced.TIME` with an empty WAL.
- **Cause:** The witness calls a directory empty only at its first opening, and a hosted standby opens it twice. So does a
  standby that restarts before its first session.
- **Fix:** A directory is empty if it has no record and no mirrored file.
- **Test:** `first_session_of_a_hosted_standby_keeps_no_copy_of_its_empty_directory`. It fails without the fix.
- **Cost:** None.
