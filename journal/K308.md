# K308: unsolicited events kept a node on a ledger session that delivered no request

**Found by** a model tester, on real processes of `5fd7b07` and `2e94297`.

**Symptom.** After a one-way cut, a transfer had no answer for as long as a peer changed its policy every 2 s.

**Cause.** Every event restarted the response timeout.

**Fix.** Only an event that a request must have caused restarts it.

**Test.** `client_leaves_a_ledger_that_does_not_answer_and_doubles_its_timeout` delivers such an event. It fails without the fix.

**Cost.** A subscription whose channels and late settles take over 4 s to arrive now causes a reconnection. The timeout then doubles, and the
node keeps the late settles that it has received.
