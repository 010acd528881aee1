# K250: an earlier wait made a payment fail at a draining node

**Found by** a model reviewer, and confirmed in the simulator.

**Symptom.** A payment waited briefly for its channel, and its first attempt took over 10 s. It then failed with `node_unavailable`, although it had
seven attempts left. A `max_attempt_count` above 15 was not used up either.

**Cause.** The limit of 10 s ran from a payment's first wait, through its attempts.

**Fix.** The time of an attempt does not count. The first fix reset the limit at each attempt, which caused [K309](K309.md).

**Test.** `earlier_wait_does_not_prevent_the_retry_of_a_draining_node`. It fails without the fix.

**Cost.** None. The limit still ends a payment after about 15 attempts at a draining node.
