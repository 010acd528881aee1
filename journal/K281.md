# K281: a delayed clear kept a complete standby from taking over

- **Found by:** A model tester. It is a remainder of [K125](K125.md).
- **Symptom:** The members' link failed and recovered while the ledger was paused. The primary then died, and the standby waited for
  `promote` although it had every record.
- **Cause:** The ledger applied the primary's request to clear the session when it resumed. The standby could not tell whether the
  primary had seen that, and had continued alone.
- **Fix:** When the link recovers, the primary withdraws the clear: it commits to wait for the standby in that version too, and gives
  the standby the update that sets the session again. The standby submits it if the primary is silent. The ledger's compare-and-swap
  decides between it and a second clear. A first attempt failed the test: the standby claimed the node before the clear was applied, and was
  refused. It now voids a clear that is still in flight first.
- **Test:** `standby_takes_over_although_the_ledger_applies_a_withdrawn_clear`. It fails without the fix. The simulator and the model
  check run the withdrawal, and the mutant `ForgetWithdrawal` loses a record.
- **Cost:** If the link fails again, outputs wait for two ledger updates. A standby that restarts forgets the withdrawal.
