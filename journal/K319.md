# K319: a cheater makes an unpaid invoice `outcome_unknown`

**Found by** the fault campaign at `1a924d7`, in seeds 910023246 and 910216977. It is simulated, and fixed in part.

**Symptom.** The invoice of a swap was `outcome_unknown`, although no HTLC had arrived for it and its node was intact.

**Cause.** The retracted release only led to a force-close. The cheater's evidence claimed that the node had acknowledged sequence 2^64 - 1, which
marked the channel as rebuilt after an unproven loss. The cheater then paid a forward that the node had never received, by a late settle with the invoice's lock and more than its
amount. On a rebuilt channel, that can be the payment of an invoice from a lost period. The fixes of K270, K283 and K298 have no part in it.

**Fix.** A payout ignores an acknowledgement beyond the paid proof. An honest peer submits the acknowledged proof or a later one.

**Test.** `acknowledgement_beyond_the_paid_proof_shows_no_data_loss` in the simulator, which fails without the fix.

**Remains.** A cheater can claim the acknowledgement of a proof that it does show: `false_data_loss_claim_and_a_late_settle_change_no_invoice`. Acknowledgements are unsigned,
so a node whose hidden rollback lost an accepted add gets the same messages. The cheater must know the preimage and pay the node at least the invoice's amount.
