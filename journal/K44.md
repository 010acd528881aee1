# K44: 16 abandoned logs locked their user out of a host daemon

- **Found by:** A model reviewer, by reading.
- **Symptom:** A node that had lost its directory after 16 kills did not start.
- **Cause:** Every log counted towards the limit that bounds a user's disk space and sessions.
- **Fix:** That limit counts only logs with a writer or over 4 MiB, and is also checked when a writer attaches. A user
  may have 1,024 in all. Freeing old logs was rejected: the daemon cannot tell a lost directory from one whose node is
  down, and would delete confirmed records. The limit of 1,024 therefore remains, with the expected-failure test
  `empty_abandoned_tails_lock_no_user_out`.
- **Empty logs:** Keeping them is a trade-off, by reading. A node that finds its log missing cannot tell that from a daemon that has lost
  records, and starts as stale, which is safe. A finite disk implies some limit, but not a lock-out at 1,024. A model reviewer's remedies,
  freeing empty logs at the cost of that stale start and a way to remove a log, were not attempted.
- **Test:** `only_large_abandoned_tails_lock_their_user_out`. It was not run without the fix.
- **Cost:** A user's logs can take 12 GiB instead of 8.

## A user could write faster than the daemon compacts

- **Found by:** A model reviewer, by reading.
- **Symptom:** One small live entry in each file keeps it on the disk until a compaction has moved that entry.
- **Cause:** A cycle took up to 64 MiB from the nodes, and 1 MiB from the compaction.
- **Fix:** Once another user has appended 32 MiB during a compaction, its sessions wait for that compaction's end.
- **Test:** `user_that_outruns_a_compaction_waits_for_it`. It fails with the fix disabled.
- **Cost:** That user's nodes stall meanwhile, and the daemon's thread polls them.
