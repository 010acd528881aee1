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

**Remains.** The payee refunds only if the paid proofs are older than its own. If it went down before the removal of the released HTLC arrived, it cannot
tell the closer from an intact payer that never got the release.
