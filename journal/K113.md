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

**Remains.** A member that has missed a revocation, because it was down or has lost its disk, cannot tell a raise from a copy of
that revocation's value. Its raise revokes only the tokens that it has known.

No fix was attempted for that. Both histories leave the member the same file and data directory, and the ledger the same generation.
Revoking in both would also revoke the current tokens at each recovery with an up-to-date file.
`raise_at_a_member_that_has_missed_a_revocation_revokes_the_current_tokens` is its expected-failure test.
