# K290: a raise at the first start after a restore revoked nothing

- **Found by:** A model tester.
- **Symptom:** The node had generation 1 and its new file 0. After a restore and a raise to 1, the old admin token transferred funds.
- **Cause:** Without `token-state`, which no backup has, the file's value was taken for its previous one.
- **Fix:** `seed.token-generation` has the previous value ([K113](K113.md)). Without that file too, any positive value is a raise.
- **Test:** `raise_at_the_first_start_after_a_restore_on_a_new_machine_revokes_the_tokens`. It fails without the fix.
- **Cost:** A new machine, also a new standby, whose file has a positive generation revokes the node's tokens once.

## A raise at the upgrade

- **Found by:** The model developer of the first fix. A model reviewer proposed the remedy.
- **Symptom:** The first start after an upgrade from 0.3.0 saw no raise to a value that the node had already inherited.
- **Cause:** That release stored no previous value, so an unchanged file looks the same.
- **Fix:** At that start, a positive value is a raise on a pair's member, and on any node whose generation exceeds it.
- **Tests:** `raise_to_the_inherited_generation_at_an_upgrade_revokes_the_tokens_once` and
  `upgrade_of_a_single_node_revokes_the_tokens_only_if_its_file_is_below_its_generation`. Both fail without the fix.
- **Cost:** Each such member revokes the tokens once, also with an unchanged file. The changelog has the step.
- **Remains:** A node outside a pair that raises its file to exactly its inherited generation. Its files equal those of a node that has
  revoked its tokens earlier and changed nothing. A revocation for both would lock out the clients of that common case.
  `raise_to_an_inherited_generation_at_an_upgrade_revokes_the_tokens` is the expected failure.
