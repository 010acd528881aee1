# K165: a start with the clock in the past turned retention off

Found by a model tester.

**Symptom.** After the clock was corrected, the result archives grew beyond their limits, and older invoices expired late.

**Cause.** Retention ignored every forward step of the wall clock until the next start, so that a wrong step deletes nothing.

**Fix.** A step is accepted at once if it passes a time that the stored data has already reached: the node's own clock, or
the creation of its newest record. Any other step is accepted when the records from before it have expired, or after a day.
Open invoices are then scheduled again. A step back withdraws the acceptance.

**Test.** `corrected_clock_expires_invoices_and_drops_results_after_a_start_in_the_past`, seen to fail with the fix disabled.

**Cost.** A wall clock that stays wrongly ahead for a day is trusted, as it already was after a restart. A correction that no
stored time proves, such as one shorter than the downtime, still delays retention and expiries by at most the smaller of the
step and a day.

That delay cannot be removed. A node that was down for two hours, starts an hour slow and is corrected has the same stored data and
clock readings as one that was down for one hour, starts on time and is then set an hour ahead by mistake. Following the step at
once would delete unexpired records of the second. `correction_that_is_shorter_than_the_downtime_expires_invoices` is the
expected-failure test.
