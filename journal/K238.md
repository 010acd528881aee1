# K238: forwards were listed twice after a transient read error at a start

**Found** by a model tester: 85 settled forwards gave 125 rows.

**Cause.** Since [K89](K89.md), the WAL replays unreadable events into a new segment. Once the old file was readable again, two
segments had them.

**Fix.** Readers, compaction and the totals of a new header end a segment at the first index of the next one.

**Test.** `events_that_were_unreadable_at_a_start_are_counted_once`. It was not run without the fix; the reproduction was.

**Cost.** Reading an overlapping segment also reads the next one.
