# K315: `feereport` was too high after repeated repairs of a history

**Found by** a model tester, on real processes, in one of 16 seeds.

**Symptom.** After the standby had repaired a damaged history five times, the report counted 1,131 settled forwards of 841, with `is_complete`
false. The export was exact.

**Cause.** A header continues the newest one that exists when it is written. A repair ([K81](K81.md)) can put a segment between the two. The
corrections of [K245](K245.md) assumed that each header continues its predecessor, so they added the same forwards twice.

The search for that assumption found four more faults, all without a warning except the last:

- A search by time trusted the times of a header that omits forwards. A report, a page or an export then lacked the end of the preceding segment or run.
- A filter skipped a segment by the difference of two headers that omit different forwards.
- A compacted file took its latest time from such a header, so a query by time skipped it.
- A report of a range counted damaged forwards from before the range.

**Fix.** Each header gets its own corrected totals, and a recount of the preceding segment outranks another header's correction. Searches and
retention take no time and no count from a header that omits forwards. A report whose start omits more than its end sums the forwards.

**Tests.** `reports_and_pages_are_exact_after_lost_segments_have_returned` and `fee_report_of_a_range_has_no_damaged_forward_from_before_it`.
Their reports fail without the fix, and the tester's script passes with it. `compaction_hides_no_forward_that_the_next_header_omits` has the third fault,
and fails with its fix disabled.

**Cost.** After a permanent loss that no header has counted, a filter reads every later segment. Each recount reads up to 32 more segments.
