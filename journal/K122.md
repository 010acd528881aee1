# K122: sixteen hosted nodes of one user never started again after a crash

**Found** by a model tester. Each start failed with "already has 16 logs".

**Cause.** A start created its new log in the daemon before it deleted the old one, so it needed a seventeenth. The daemon also
chose the log's id, so a crash or a lost response before the marker was written left a log that nothing named. A stop removed
the marker before the log, with the same result.

**Fix.** A start moves the old records into the node's directory, records in `wal.origin` that no log is needed, deletes the old
log, writes the marker with an id of its own choice, and then creates that log. Creation is idempotent. A stop deletes the log
before the marker.

**Test.** `interrupted_start_or_stop_needs_one_tail_and_leaves_the_disk_current` in the store's tests allows one log, and fails
each request before and after its effect. It uses the new request, so it was not run on the release, where the reproduction fails.

**Cost.** Version 2 of the daemon's protocol, and two more small synchronous writes at a start after a kill.
