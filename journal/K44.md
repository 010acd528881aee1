# K44: 16 abandoned logs locked their user out of a host daemon

- **Found by:** A model reviewer, by reading.
- **Symptom:** A node that had lost its directory after 16 kills did not start.
- **Cause:** Every log counted towards the limit that bounds a user's disk space and sessions.
- **Fix:** That limit counts only logs with a writer or over 4 MiB, and is also checked when a writer attaches. A user
  may have 1,024 in all. Freeing old logs was rejected: the daemon cannot tell a lost directory from one whose node is
  down, and would delete confirmed records. A hostile user can still write faster than the daemon compacts; that part
  was not attempted.
- **Test:** `only_large_abandoned_tails_lock_their_user_out`. It was not run without the fix.
- **Cost:** A user's logs can take 12 GiB instead of 8.
