# K235: A restore dropped the settings from the other member's file

**Found by** a model tester, on real processes of `9dd5b4a`.

**Symptom.** After a restore, `allowed_peers` was gone and an excluded peer opened a channel.

**Cause.** The value was only in `inherited-settings.toml`, which no backup had.

**Fix.** A backup has that file, and a restore writes it unchanged, so that edits of `node.toml` since the backup still apply.

**Test.** `restore_keeps_the_values_from_the_file_of_the_other_member` in the process tests.

**Cost.** A new kind of frame in the backups of a node that has had a standby. Earlier releases cannot read it.

## A restore with the other member's file

- **Found by:** The model developer of the first fix.
- **Symptom:** Each key in which the two files differed replaced the node's value.
- **Cause:** The file was taken for a later version of the first member's.
- **Fix:** The stored settings name the partner's address, and a file with that address has no edits.
- **Test:** `restore_with_the_file_of_the_other_member_creates_no_edits`. It fails without the fix.
- **Cost:** It dropped the edits of that file since the backup, which is [K292](K292.md).

## The same at a third address

- **Found by:** The model developer of the second fix.
- **Symptom and cause:** As above. The address did not show whose file it was.
- **Fix:** Each member reports the settings of its file, and stores the other's. At a new address, a value is an edit only if it
  differs from both files.
- **Test:** `restore_with_the_file_of_the_other_member_at_a_third_address_creates_no_edits`. It fails without the fix.
- **Cost:** An edit to the other file's value is ignored if the address changes with it. The node's start logs its key.
