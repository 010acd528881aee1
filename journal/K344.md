# K344: a clock that was ahead at a recovery hides later failures

**Found by** a model reviewer, by reading, and then shown in the simulator. It is a regression of the fix of [K21](K21.md), and it is open.

**Symptom.** A node's clock is ahead at its first grant after a data loss, and is then corrected. Until the time that it showed, which has no
limit, every payment that fails is `pending` with `outcome_unknown`, with or without a key. By reading, each restart or takeover in that period
also refuses the unknown keys of earlier invoices. Payments that succeed are not affected.

**Cause.** `store_grant_time` stores the wall clock in `max_invoice_time`, which never falls. A failure is final only for a newer invoice.

**Fix.** Not attempted. The reviewer's remedy is to lower the value once when it exceeds the wall clock by `MAX_CLOCK_SKEW_MS`, and to assign it
at a replay. A clock that is behind would then lower a true value, which could report a paid payment as `failed`.

**Test.** `new_payment_fails_after_the_correction_of_a_clock_that_was_ahead_at_a_recovery` is the expected failure, in the simulator.
