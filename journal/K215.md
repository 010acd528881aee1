# K215: a sender used all attempts on a draining node in 0.7 s

**Found by** a model tester, on real processes (`core/drain_retries_without_delay.py`).

**Symptom.** During a drain of 2.5 s, a payment failed after eight attempts if its sender also made unroutable payments.

**Cause.** Every heartbeat and every new session woke all delayed payments, including those that wait 700 ms for a draining node.

**Fix.** Such a payment has an earliest retry time, which is checked when its attempt is planned, whatever has woken it.

**Test.** `heartbeats_do_not_shorten_the_retry_interval_for_a_draining_node` in the simulator. It fails without the fix.

**Cost.** A route that appears during the wait is used up to 700 ms later.
