# K62: the audit excuses too much

**Found by** a model reviewer, by reading.

**Gap.** One fault of a node, a peer or the ledger, at any time, excused any number of late failures. Nothing checked how soon a full channel refuses.

**Fix.** A node's late failures are bounded by the attempts of the rows that overlap such a fault, and that can have visited it. A refused
attempt outside all faults is bounded by the latency of the run's settled payments. The records have no event for each HTLC, so both are
bounds and not exact. An HTLC that is queued and then settles escapes. The promise check and the simulator's checker test single HTLCs.

**Tests.** `fault_explains_only_the_late_failures_of_rows_that_it_overlaps` and `promise_4_detects_a_queued_refusal`.
