# K235: A restore dropped the settings from the other member's file

**Found by** a model tester, on real processes of `9dd5b4a`.

**Symptom.** After a restore, `allowed_peers` was gone and an excluded peer opened a channel.

**Cause.** The value was only in `inherited-settings.toml`, which no backup had.

**Fix.** A backup has that file, and a restore writes it unchanged, so that edits of `node.toml` since the backup still apply.

**Test.** `restore_keeps_the_values_from_the_file_of_the_other_member` in the process tests.

**Cost.** A new kind of frame in the backups of a node that has had a standby. Earlier releases cannot read it.

**Remains.** With the other member's `node.toml`, each key in which the two files differ counts as an edit.
