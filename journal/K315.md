# K315: `feereport` is too high after repeated repairs of a history

**Found by** a model tester, on real processes, in one of 16 seeds. It is open.

**Symptom.** After the standby had repaired a damaged history five times, the report counted 1,131 settled forwards of 841, with `is_complete` false. The export was exact.

**Cause.** Not traced. `find_corrections` of [K245](K245.md) may apply a correction twice once the repair of [K81](K81.md) has restored its segments.

**Test.** `checks/known_issues/history/repairs_inflate_fee_report.py` is expected to fail. No fix was attempted.
