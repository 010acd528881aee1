# K292: a restore with the other member's file dropped its edits

- **Found by:** A model tester. It is a regression of [K235](K235.md).
- **Symptom:** Both files had gained `allowed_peers` since the backup. The restored node let a stranger open a channel.
- **Cause:** The backup had no version of that file, so the file was compared with itself.
- **Fix:** It is compared with the version that its member last reported before the backup.
- **Test:** A new assertion in `restore_with_the_file_of_the_other_member_creates_no_edits`. It fails without the fix.
- **Cost:** None.
