# K113: A raise to an inherited generation revoked nothing

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** The new primary used generation 1 while its file had 0. A reload from 0 to 1 was logged as a change, and the tokens stayed valid.

**Cause.** The file's value was taken for the generation itself.

**Fix.** `data/token-state` holds the highest value of the member's file. Any raise takes at least the next unused generation. A member that
learns of a revocation reads its file again, so one edit of both files revokes once.

**Test.** `each_raise_revokes_the_tokens_by_a_restart_after_a_takeover_and_at_the_standby` in the process tests.
`one_edit_of_both_files_revokes_once_and_needs_no_ledger` has the other case.

**Cost.** Raising the second file after the first one's reload revokes the tokens again.

**Rejected.** An error in the log would leave a leaked token valid for an operator who does not read it.

## A member that had missed a revocation

- **Found by:** The model developer of the first fix. A model reviewer proposed the remedy.
- **Symptom:** A raise at a member that had been down, or had lost its disk, left the current tokens valid.
- **Cause:** It took the generation after the last one that this member knew, which the node was already using.
- **Fix:** A raise stays pending in `data/token-state` until the ledger or the primary names a generation. If the first one on a
  new connection is as high as the raise's, the member takes the next. `seed.token-generation` holds the
  file's last value, so that a raise also shows after a loss of the data directory. [K290](K290.md) has a machine with neither file.
- **Test:** `raise_at_a_member_that_has_missed_a_revocation_revokes_the_current_tokens`. It fails without the fix.
- **Cost:** A member cannot tell a raise from a copy of the missed value, so both revoke. A raise whose confirmation is lost with its
  connection revokes twice. Two raises while neither member's revocation reaches the other or the ledger count as one.
