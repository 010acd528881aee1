# K250: an earlier wait made a payment fail at a draining node

**Found by** a model reviewer, and confirmed in the simulator.

**Symptom.** A payment waited briefly for its channel, and its first attempt took over 10 s. It then failed with `node_unavailable`, although it had
seven attempts left. A `max_attempt_count` above 15 was not used up either.

**Cause.** The limit of 10 s ran from a payment's first wait, through its attempts.

**Fix.** Each attempt resets it.

**Test.** `earlier_wait_does_not_prevent_the_retry_of_a_draining_node`. It fails without the fix.

**Cost.** A payment can wait up to 10 s before each attempt.
