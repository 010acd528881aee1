# K327: a standby did not repair the header of a history file

**Found by** a model tester, on real processes.

**Symptom.** After one changed byte or one deleted file at the primary, `backup` exited with 3 on both members, also after a switchover.
After the deletion, `feereport` counted 1 of 21 settled forwards.

**Cause.** The standby deleted its earlier version of a file if no forward was missing. A segment from its WAL got no header.

**Fix.** It restores the header of a segment or a compacted file from its earlier version. A repaired segment without one gets a header that
continues the earlier segments, as a new segment does.

**Tests.** `headers_that_are_damaged_at_the_primary_are_restored` and `segment_that_is_restored_from_the_wal_has_a_header`. Both fail with
the fix disabled, and both cases of the tester's script pass.

**Cost.** One more read of a header for each replaced file.
