# K296: `cancel` answered 200 with a `settled` invoice

**Found by** a model reviewer, and shown on real processes by its test.

**Symptom.** A swap's provider cancelled its invoice while the outgoing leg was in flight. That leg settled, and `cancel` succeeded with the status `settled`.

**Cause.** The request waited up to 2 s for the status to change, and returned whichever it found.

**Fix.** It repeats the command while it waits, so it gives the 409 that a later request would.

**Test.** The process test `cancel_fails_if_the_outgoing_leg_settles_during_its_wait`, which fails without the fix.

**Cost.** None.
