# K94: one failed fsync at a hosted node's start made its intact disk stale

**Found** by a model tester, with an `EIO` from the directory's fsync after the marker's rename.

**Cause.** The error handler deleted the new log although the marker already named it. The next start took a marker without its
log for lost records.

**Fix.** That of [K122](K122.md). A missing log means a loss only while `wal.origin` says that the log may hold records, and the
error handler is gone.

**Test.** `interrupted_start_or_stop_needs_one_tail_and_leaves_the_disk_current` includes the state with a marker and no log.
`lost_tail_is_detected_without_the_origin_file` shows that a real loss is still found.
