# K34: a stale close paid a `failed` payment, and nothing was refunded

**Found by** the fault campaign (seed 510518346 of `2e94297`), and shown on real processes by a model tester.

**Symptom.** A payer's backup held an HTLC that the payee had since released, and whose plain lock another payment had registered. The payer restored
it and force-closed, and the payee missed the dispute window. The payout paid the HTLC, and the payment became `settled`.

**Cause.** The payee's refund was limited to what it had itself signed away, so it booked the amount as surplus. The closer trusted a payout that had no
evidence of the payee, and therefore none of its releases.

**Fix.** The limit of the refund includes the paid HTLCs that the payee had released or seen removed. The closer reports `outcome_unknown` for an own payment with a
plain lock and no fulfill that such a payout pays.

**Test.** `stale_closer_is_refunded_for_a_released_htlc_whose_lock_is_registered`, for a sender and a forwarder. It was not run without the fix.
The checker now demands this refund.

**A second form.** A payee that went down before the removal arrived could not tell the closer from an intact payer that never got the release. The ledger now keeps the closer's
declaration that it is stale, and returns it with the payout. `stale_closer_is_refunded_by_a_payee_that_lacks_the_removal` fails without that. A closer whose rollback is hidden
declares nothing, which is K25.
