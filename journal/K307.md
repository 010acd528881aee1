# K307: an empty replacement took a stopped pair

- **Found by:** A model tester.
- **Symptom:** After a planned stop, a new machine at the primary's address started with `--standby` and became the primary. The other
  member's records were then only in `replaced.TIME`.
- **Cause:** While no session is in sync, the ledger accepts any disk at the primary's address, and a joining standby asked it.
- **Fix:** A joining member asks only if the node has no other member. The ledger's exception for the primary's address is removed, which
  covers a start without `--standby`, a backup and a volume snapshot. A refused process leaves the record's version in `refused-version`,
  so that it does not ask and restart without end.
- **Test:** `empty_replacement_with_the_standby_option_does_not_take_a_stopped_pair` and `empty_primary_does_not_take_a_stopped_pair` fail
  without the fix. `restored_primary_of_a_stopped_pair_serves_only_after_a_promotion` was run only with it.
- **Changed checks:** The model no longer excuses the records of a primary that loses its disk out of sync, and no longer requires that a
  member gets the node then, until the next grant. `standby_keeps_its_data_when_the_primary_has_lost_its_own` now promotes the empty primary.
- **Cost:** The pair waits for `promote` on either member.
