# K240: an unreadable sector of the primary's history kept the standby out of sync

**Found** by a model tester, with an injected read error.

**Cause.** The checkpoint sender ended the session at each read error.

**Fix.** It sends zeros for the unreadable sectors of a history file, names the file in a warning, and sends it again with the
next checkpoint. A file that cannot be opened still ends the session, now with its name in the log.

**Test.** `read_at_an_unaligned_offset_loses_only_the_unreadable_sector` covers the new function, so it was not run without the
fix. Only the reproduction covers the whole session.

**Cost.** Each checkpoint repeats a damaged file.

## A file that cannot be opened, and replay files

- **Found by:** The model developer of the first fix, by reading.
- **Symptom:** A history file that the primary could not open, or an unreadable replay file, ended every session. A
  damaged replay file replaced the standby's intact one.
- **Cause:** Only read errors in history files were handled.
- **Fix:** The primary lists such a file without sending it, warns, and tries again at each checkpoint. The standby
  keeps its copy. A lack of descriptors or memory still ends the session.
- **Test:** `standby_keeps_its_copy_of_a_file_that_the_primary_cannot_use`. It was not run without the fix.
- **Cost:** The primary reads each new replay file twice.
