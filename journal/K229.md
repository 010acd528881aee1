# K229: queued transfers kept a restarted node from expiring HTLCs

**Found by** a model tester, on real processes (`core/ledger_backlog_blocks_expiry.py`).

**Symptom.** A forwarder restarted while 500 of its transfers waited in a congested mempool. It failed no expired HTLC until they were
applied, and missed the incoming expiry.

**Cause.** A node distrusts the registry while a transaction from one of its earlier connections is queued, because that may be a forgotten
claim. The ledger reported transactions of every kind.

**Fix.** It reports only those that register a lock.

**Test.** `registry_answer_shows_a_queued_transaction_of_an_earlier_connection` in `sablewire-proto` now queues a transfer first. It fails
without the fix.

**Cost.** None.
