# K261: a checkpoint that overlapped a compaction lost the lifetime fees

- **Found by:** A model tester, with a delayed read.
- **Symptom:** After a takeover, `feereport` had 240 of 787 settled forwards.
- **Cause:** Retention compacted the checkpoint's last segment before it was sent, and later segments were skipped. Only
  a segment's header has the totals.
- **Fix:** If that segment is gone after the history has been sent, the checkpoint continues from a later state. Files
  that it has sent are not repeated.
- **Test:** `checkpoint_whose_last_segment_has_been_compacted_takes_a_later_state`. It calls the new method, so it was
  not run without the fix.
- **Cost:** Such a checkpoint encodes a second snapshot.
