# K102: one forward has two rows

**Found by** a model tester, on real processes.

**Symptom.** A forwarder restarted, failed an expired forward, and then received its settle. The history had a `failed` and a `settled` row, and both totals counted it.

**Cause.** The failure was booked at the release or the detachment, although a settle overrides both.

**Fix.** While a settle would still pay the successor, the row waits until either HTLC is deleted. A detached HTLC can stay for good, so its upfront fee enters
the totals at the detachment.

**Test.** `forward_that_is_settled_after_its_failure_has_one_event` in `crates/sim/tests/sim/late_settles.rs`. The campaign's checker also bounds the rows by the forwards.

**Cost.** Such a row appears later. A forward that format 3 has booked as failed still gets a second row if it is settled.
