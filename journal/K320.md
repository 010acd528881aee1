# K320: after a move, a raise of `api.token_generation` revoked nothing

**Found by** a model tester, on real processes.

**Symptom.** A data directory moved from a machine whose file had 1 to one whose file had 0. A raise to 1 was confirmed, and the old admin token
transferred funds. A rollback of the file had the same effect.

**Cause.** `data/token-state` kept the highest value of any file that had used the directory.

**Fix.** A start stores the file's value even if it is lower. `seed.token-generation`, which stays on its machine, outranks the record if it is writable.
[K337](K337.md) has narrowed that.

**Test.** `raise_revokes_the_tokens_although_the_data_directory_has_had_a_file_with_that_value`. It fails without the fix.

**Cost.** A file that is lowered for one start and then raised again revokes the tokens.
