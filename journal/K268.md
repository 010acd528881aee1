# K268: a channel whose open was undone never ended

**Found by** a model tester, as a lead.

**Symptom.** After `--allow-data-loss`, the channel kept `pending_htlc_count` and `unconfirmed_channel_count` above 0. Its force-close was
rejected and retried without end.

**Cause.** Only the ledger's record ends a channel, and the ledger has none.

**Fix.** If the ledger has ever accepted a loss, a node closes each stored channel that its list lacks, with payouts of 0. The HTLCs
are removed unpaid. Detaching them would not do, because the ledger rejects a late settle for that channel too.
An own payment whose settle awaited its confirmation gets `outcome_unknown`, since a forwarder may have paid its receiver.

**Test.** `undone_channel_is_closed_and_its_payment_fails`, on processes. It fails without the fix.
`unconfirmed_settle_in_an_undone_channel_has_an_unknown_outcome`, in the simulator, was not run without it.

**Cost.** None.
