# K211: a restore after the loss of both members blamed another process

- **Found by:** A model tester.
- **Symptom:** The node exited with "another process is running this node", or waited as a standby, and nothing named
  the remedy.
- **Cause:** The ledger refuses every disk but those of the members, and that refusal shared its message with a live
  owner.
- **Fix:** The error names the two members and `standby promote`, as do a disconnected standby's responses and the steps
  for a restore. The refusal stays. Two members that are down leave the same record on the ledger as two that are lost,
  so granting a backup by itself would discard confirmed payments in the first case.
- **Test:** `restore_after_the_loss_of_both_members_names_the_promotion`. It fails without the fix.
- **Cost:** The operator still runs one more command.
