# K344: a clock that was ahead at a recovery hides later failures

**Found by** a model reviewer, by reading, and then shown in the simulator. It is a regression of the fix of [K21](K21.md), and it is fixed.

**Symptom.** A node's clock is ahead at its first grant after a data loss, and is then corrected. Until the time that it showed, which has no
limit, every payment that fails is `pending` with `outcome_unknown`, with or without a key. By reading, each restart or takeover in that period
also refuses the unknown keys of earlier invoices. Payments that succeed are not affected.

**Cause.** `store_grant_time` stored the wall clock in `max_invoice_time`, which never falls. A failure is final only for a newer invoice. Removing that
did not pass the test: the end of the lost period is a time of the same clock, so the fault is older than the fix of K21.

**Fix.** The grant's time has an entry of its own, and serves only to refuse keys. It and the end of the recovery are also stored in the node's running
time. An event precedes the present by at least the running time since, so a stored wall time that exceeds that bound by over an hour is replaced by the bound.

The correction is never stored, so a clock that is behind for a while lowers nothing for good. An hour is the skew that the recovery already assumes.
Without that margin, a clock that is a minute behind could report a paid payment as `failed`. The reviewer's remedy, to lower the value once when it exceeds the
present by an hour, would have missed a correction in the last hour, and have stored the error of a clock that is behind.

**Remains.** A lead of under an hour still hides failures until the time that it showed. So does any lead that release 0.4.0 has stored.

**Tests.** `new_payment_fails_after_the_correction_of_a_clock_that_was_ahead_at_a_recovery` and
`restart_after_the_correction_of_a_clock_that_was_ahead_accepts_the_key_of_a_later_invoice`, in the simulator.
