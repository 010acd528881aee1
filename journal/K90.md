# K90: a repeated transfer got the first request's 409, and was executed

**Found by** a model tester, on real processes (`clients/rejected_transfer_is_executed.py`).

**Symptom.** The ledger rejected a transfer while the node's disk was stalled. Funds arrived, and the client repeated the request with
its key. The repeat got 409, and the ledger then executed it. Channel opens share the code.

**Cause.** The rejection waited in the outbox for a WAL record. The repeat made a new submission, and the driver gives a receipt to
every request that waits for its nonce.

**Fix.** A new submission discards the undelivered rejection of its nonce, so every waiting request gets the newest submission's result.
Numbering the submissions was rejected: the first request would still get 409 while its key can take effect.

The search for the same mistake found a 503 for the repeat of a transaction that was pending when the ledger connection broke.
That repeat now waits with the first request. So does a repeat that finds all 512 permits taken. A restarted process does not
know its predecessor's submissions, whose clients got no answer, so a 503 still covers only the request that gets it. docs/api.md says so.

**Tests.** `ledger_commands` in the simulator. Both tests fail without the fix. The limit has
`repeat_of_a_pending_transfer_is_not_refused_at_the_limit`, which was not run without its fix.

**Cost.** One scan of the outbox for each transfer or open.

The remainder has the expected failure `transfer_is_not_executed_after_a_restarted_node_has_refused_its_repeat`, in the simulator.

**Why it remains.** A fix was not attempted, and none is shown to be impossible. A submission is not stored. In one history the ledger holds the first request, and
the node is killed and restarts without the ledger. In the other, that request never arrived. The node has the same disk and inputs in both, so it
answers the repeat alike. That answer need not be 503. A stored submission would avoid it, and changes the WAL's format. A model reviewer named a
remedy that changes no format: a restarted primary holds a keyed transfer, or answers 500, until it reaches the ledger. The other member's
`not_primary` is a separate code. The transfer is executed once, and a later repeat gets its result.
