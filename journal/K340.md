# K340: an absent payer's settle reaches the stale closer only as a refund

**Found by** a model tester, on real processes. It is fixed in part.

**Symptom.** A sender's settle never reached the forwarder, which lost its disk and closed while the sender missed the dispute window. The payee had not registered. The payment was `settled`, the invoice was `open` again, and the forwarder kept the amount.

**Cause.** The HTLC was beyond the paid proof, so its amount was part of the refund, which has no opening.

**Fix.** The payer repeats each unacknowledged settle of such an HTLC as a late settle of its own, and refunds the rest.

**Test.** `undelivered_settle_of_an_absent_payer_reaches_the_receiver` in the simulator, which fails without the fix.

The schedule of `rare_situations` for a refund has a second payment now, because its only settle became a late settle.

**Cost.** A ledger fee for each such settle.

**Remains.** The forwarder still keeps a settle that it has acknowledged and not passed on before the loss. That is [K23](K23.md). Repeating the acknowledged settles too would cost the payer up to 512 ledger fees, and was not tried.

The model tester's script and its control pass on real processes with the fix.
