# K22: a restored copy paid what the original had reported as `failed`

**Found by** the fault campaign, and listed by a model reviewer.

**Cause.** One record could hold the decision to pay, the result and the signed settle. A copy of a crashed node's files had that record, and a
power loss dropped it from the original, which then failed or retried the payment.

**Fix.** With [K20](K20.md), the decision has a record of its own, and is not reported. The settle is signed once that record is durable.
A stale disk withdraws an unsigned decision, and then treats the payment like any restored one.

**Test.** `unsynced_decision_does_not_pay_a_failed_payment`, which was an expected failure. The checker's exception is removed.

**Cost.** One of the writes that K20 lists.
