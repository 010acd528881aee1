# K80: a standby is in sync without a file

- **Found by:** A model tester.
- **Symptom:** Two switchovers lost settled forwards or payments on both members.
- **Cause:** The primary compared files with the inventory from the session's start, although the standby had deleted
  some of them since.
- **Fix:** The inventory applies only to the first checkpoint.
- **Test:** `file_that_the_standby_has_listed_and_deleted_is_sent`. It was not run without the fix.
- **Cost:** A file that the primary creates again is sent again.
