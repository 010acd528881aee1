# K290: a raise at the first start after a restore revoked nothing

- **Found by:** A model tester.
- **Symptom:** The node had generation 1 and its new file 0. After a restore and a raise to 1, the old admin token transferred funds.
- **Cause:** Without `token-state`, which no backup has, the file's value was taken for its previous one.
- **Fix:** `seed.token-generation` has the previous value ([K113](K113.md)). Without that file too, any positive value is a raise.
- **Test:** `raise_at_the_first_start_after_a_restore_on_a_new_machine_revokes_the_tokens`. It fails without the fix.
- **Cost:** A new machine, also a new standby, whose file has a positive generation revokes the node's tokens once.
- **Remains:** The first start after an upgrade from 0.3.0 sees no raise to a value that the node has already inherited from its other
  member. That release stored no previous value, so an unchanged file looks the same, and its tokens must stay valid. The changelog has the step.
