# K306: a burst of refusals starts no alert

**Found** by a model tester, with `jam/alert_window_misses_burst.py`: 36 refusals within 2 s, about 10 s after a single one.

**Cause.** The first failure started a fixed window of 10 s, whose end split the burst.

**Fix.** The window slides in steps of 100 ms, and covers at least the last 10 s.

**Test.** `earlier_failure_does_not_split_a_burst`. Only the script was run without the fix.

**Cost.** Up to 9 KB for each busy channel that has had a failure.
