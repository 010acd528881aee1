# K245: a transient read error lowered `feereport` permanently

**Found by** a model tester, on real processes (`storage/read_error_lowers_fee_report.py`). It is a regression of [K89](K89.md).

**Symptom.** The export had 85 settled forwards, and `feereport` 45.

**Cause.** A new segment's header sums the readable events of its predecessor, and every later header inherits that sum.

**Fix.** If the newest header counts fewer events than its index, a report recounts the segments at which that deficit grows. The next header
stores the difference as a correction, so it survives retention. The headers' own totals stay unchanged, because filters rely on their
differences to skip segments.

**Test.** `fee_report_counts_forwards_that_were_unreadable_when_a_segment_started` in the node's history tests. It was not run
without the fix; the reproduction, which failed before, passes.

**Cost.** A header grows by four bytes, and by each correction. While forwards are missing, a report and a new segment read every header and
each damaged segment.

## Retention during the read error

- **Found by:** The model developer of the first fix.
- **Symptom:** The report stayed too low if retention removed the segment before a header had its correction.
- **Cause:** The recount needs the segment and the next header.
- **Fix:** Retention keeps both as `.uncounted1` files, until the newest header counts every forward.
- **Test:** `fee_report_counts_forwards_that_were_unreadable_when_retention_removed_them`. It fails with the fix disabled.
- **Cost:** A segment that was damaged for good before it was counted stays beyond the limits, and each report reads it.

## A backup during the read error

- **Found by:** A model reviewer, as a lead.
- **Symptom:** A backup has no `.uncounted1` file, so the restored report was too low.
- **Fix:** The header of the backup's last segment gets the corrections from those files. Forwards that are still unreadable then stay uncounted.
- **Test:** The same test also restores a backup. It fails with the fix disabled.
