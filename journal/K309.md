# K309: a payment waited 45 s for a draining forwarder

**Found by** a model tester, on real processes. It was a regression of [K250](K250.md)'s fix.

**Symptom.** With a `max_attempt_count` of 64, a payment waited 45 s and paid 64 upfront fees. The released documents promise at most 10 s in all.

**Cause.** Each attempt reset the limit, and the documents were weakened to match.

**Fix.** An attempt only suspends the limit. The promise has its released wording again.

**Test.** `waits_for_a_draining_node_add_up_to_ten_seconds` in the simulator, which fails without the fix.

**Cost.** None.
