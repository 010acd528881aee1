# K21: one idempotency key gives two payments

**Found** as a documented limit, and shown in the simulator. It is open.

**Cause.** A recovered node takes a key that its disk lacks for an unused one.

**Test.** `request_that_reaches_two_processes_is_one_payment` is expected to fail.

**Unfinished attempt.** The first process after a loss stored the time of its grant, and gave 409 for an unknown key with an older invoice. A request
without a key still paid. That test then passed. But ending the keyed payments from before the grant caused a panic in 2 of at most 300 seeds,
probably through their withheld failures, and two process tests failed. Nothing shows that the approach cannot work.
