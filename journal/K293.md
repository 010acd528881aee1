# K293: a node never left a ledger session that stalled before its grant

**Found by** a model tester, on real processes of `5fd7b07` and `2e94297`.

**Symptom.** After a failover over a connection that delivered in one direction only, a node stayed unsynced until it was restarted.

**Cause.** Only heartbeats and registry queries started the response timeout, and a node sends neither before its grant.

**Fix.** An acquisition and a query for the granted instance start it too. A contested acquisition waits for one more lease.

**Test.** `client_leaves_a_ledger_that_does_not_answer_and_doubles_its_timeout`, whose new cases fail without the fix.

**Cost.** A node reconnects to an overloaded ledger that needs over 4 s for a grant, with a doubled timeout.
