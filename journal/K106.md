# K106: Edits of both members' files never applied

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** `allowed_peers` was set in both files, and the members were restarted in turn. The excluded node could still open a channel.

**Cause.** A standby recorded its edited file as replaced by the primary's settings, and every restart of a primary makes it a standby.

**Fix.** A standby keeps its edits, sends them to the primary, and applies them itself if it takes over first. A key that the primary has
changed meanwhile is no longer an edit. A limit that deletes data falls only if both files agree: otherwise a standby's truncated or
recreated file would delete the primary's data. The stored file names its member, because a copy of it would make every difference an edit.

**Test.** `edit_applies_after_a_restart_of_the_primary_or_a_reload_of_the_standby` in the process tests.

**Cost.** A new message from the standby, in wire version 4.

**Rejected.** Applying a standby's edits only at its takeover would leave an edit of the primary's file without effect after a restart.
