# K21: one idempotency key gives two payments

**Found** as a documented limit, and shown in the simulator. It is open.

**Cause.** A recovered node takes a key that its disk lacks for an unused one.

**Test.** `request_that_reaches_two_processes_is_one_payment` is expected to fail.

**Unfinished attempt.** The first process after a loss stored the time of its grant, and gave 409 for an unknown key with an older invoice. A request
without a key still paid. That test then passed. But ending the keyed payments from before the grant caused a panic in 2 of at most 300 seeds,
probably through their withheld failures, and two process tests failed. Nothing shows that the approach cannot work.

[K21.patch](K21.patch) is that attempt, plus one line in `resolve_payment` that removes the payment's withheld failure. That line and the rebased patch
have not been compiled or run. Left to do:

1. Run the seeds that panicked, 780000143 and 780000197, and then at least 30,000 seeds.
2. `restored_sender_never_reports_a_paid_invoice_as_failed` and `two_processes_of_a_sender_never_report_a_paid_key_as_failed` get the new 409. Make them
   require it, and repeat the request without a key.
3. Run the patch's edit of `checks/promises`, which has never run: the scenario `outages` and the restore phase.
4. Regenerate the fixture of format 4, which gains `Entry::LostKeyTime`, and update the README and the CHANGELOG.

Even then, a key can give two payments if its invoice is newer than the second process's grant, or looks so by a clock error.
