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
