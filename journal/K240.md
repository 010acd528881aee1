# K240: an unreadable sector of the primary's history kept the standby out of sync

**Found** by a model tester, with an injected read error.

**Cause.** The checkpoint sender ended the session at each read error.

**Fix.** It sends zeros for the unreadable sectors of a history file, names the file in a warning, and sends it again with the
next checkpoint. A file that cannot be opened still ends the session, now with its name in the log.

**Test.** `read_at_an_unaligned_offset_loses_only_the_unreadable_sector` covers the new function, so it was not run without the
fix. Only the reproduction covers the whole session.

**Cost.** Each checkpoint repeats a damaged file.
