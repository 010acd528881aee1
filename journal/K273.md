# K273: reservations raise a false `failure_flood`

**Found by** a model tester. It was a regression of K1's fix.

**Symptom.** A forwarder named an honest sender in a `failure_flood`, although all of its 240 payments with a plain lock settled.

**Cause.** Each reservation is a failed forward, so such traffic met the threshold of half of the resolved forwards. A forwarder cannot read the failure's code.

**Fix.** The threshold is two thirds.

**Test.** `reservations_of_settled_payments_are_no_flood`, which failed with the old threshold. It is a unit test, because the simulator has no detector.
The tester's script was not rerun with this commit.

**Cost.** A flood with between half and two thirds of a channel's resolved forwards raises no alert.

**Remainder.** By reading, 100 reservations within 10 s still raise the alert if at most half of their payments have settled by then, as in a burst or with long holds.
Reservations outside the general bucket also count towards `congestion`.
