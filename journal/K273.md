# K273: reservations raise a false `failure_flood`

**Found by** a model tester. It is a regression of [K1](K1.md)'s fix, and is open.

**Symptom.** A forwarder named an honest sender in a `failure_flood`, although all of its 240 payments with a plain lock settled.

**Cause.** Each reservation is a failed forward, so such traffic meets the threshold of half of the resolved forwards. A forwarder cannot read the failure's code.

**Failed attempt.** A threshold of two thirds passed the test. It hid real floods that the manual promises to report, and by reading bursts of
reservations still raised the alert, so it is reverted.

**Test.** `reservations_of_settled_payments_are_no_flood`, which is expected to fail.
