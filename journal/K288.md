# K288: a recovered node trimmed its restored records by the default limits

- **Found by:** A model tester, as a lead.
- **Symptom:** By reading: after `init --recover` and `restore`, the first start deleted the forwards beyond the default retention limits,
  although the node had had higher ones.
- **Cause:** A backup did not have the limits.
- **Fix:** It has the node's settings. A restore fails, and names the key, if the file has a default limit where the backup has a higher one.
  Any other value is the operator's choice.
- **Test:** `restore_refuses_a_default_limit_below_that_of_the_backup`. It fails without the fix.
- **Cost:** One more frame in a backup. Backups of earlier releases lack it.
