# K151: an HTLC that arrives nearly expired fails as `payment_rejected`

**Found by** a model tester, in `experiment realistic-links --seed 4401 --nodes 100 --rate 400`, whose slowest payment took 156 s.

**Symptom.** A payment with a healthy route and an open invoice failed with `payment_rejected`, and was not retried.

**Cause.** The receiver gave that reason to an HTLC with fewer than three ticks left. This is inferred from the code: the run itself was not traced or repeated.

**Fix.** It answers `expiry_out_of_range`, and the sender makes a new attempt, unless its `expiry_tick` was given.

**Test.** `attempt_that_arrives_nearly_expired_is_retried` in `crates/sim/tests/sim/payment_flow.rs`.

The new directed tests were not run without the change.
