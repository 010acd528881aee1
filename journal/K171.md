# K171: a drained node adds an HTLC

**Found by** a model tester, on real processes.

**Symptom.** `drain` succeeded while a payment was between attempts, and the node then sent the next attempt.

**Cause.** Only a new request tested for the drain.

**Fix.** `advance_payment` tests it before every attempt. The payment waits within its usual 10 s, so a planned restart continues it, and then fails.
Waiting for the end of the drain would have hung its client.

**Test.** `draining_sender_starts_no_attempt` in `crates/sim/tests/sim/routing.rs`.

**Cost.** A long drain fails the payments that are between attempts.
