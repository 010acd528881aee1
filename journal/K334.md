# K334: a paused forwarder refunds the settle of its own forward

**Found by** the same search as [K333](K333.md). It is simulated.

**Symptom.** A forwarder was paused while its stale payer force-closed, and had seen no fulfill. It paid its payee, and lost the amount.

**Cause.** It booked the payout before it learned that the outgoing HTLC was owed, and dropped the incoming one, whose opening it had not relayed. The closer's late settle then matched no record, so the forwarder refunded it as an overpayment.

**Fix.** A detached incoming HTLC is kept while its outgoing HTLC is undecided.

**Test.** `paused_forwarder_keeps_the_settle_of_an_htlc_that_the_payout_omits` in the simulator, which fails without the fix.
