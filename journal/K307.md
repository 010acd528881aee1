# K307: an empty replacement took a stopped pair

- **Found by:** A model tester.
- **Symptom:** After a planned stop, a new machine at the primary's address started with `--standby` and became the primary. The other
  member's records were then only in `replaced.TIME`.
- **Cause:** While no session is in sync, the ledger accepts any disk at the primary's address, and a joining standby asked it.
- **Fix:** A member that has had neither a session nor a grant asks only if the node has no other member.
- **Test:** `empty_replacement_with_the_standby_option_does_not_take_a_stopped_pair`. It fails without the fix.
- **Cost:** The pair waits for `promote` on either member.
- **Remains:** Without `--standby`, an empty disk at that address still gets the node. No fix was attempted: the ledger's rule would have to
  change, and with it the liveness checks of the model and the simulator. `empty_primary_does_not_take_a_stopped_pair` is the
  expected-failure test.
