# K210: `stop` succeeded although the final write failed

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** On a full disk `stop` exited with 0 and the node with 3. The moved directory was stale, and its open invoices became `outcome_unknown`.

**Cause.** The response preceded the stop.

**Fix.** The node answers once its clean stop is durable. Otherwise the request ends with an error.

**Test.** `stop_fails_if_the_node_cannot_record_a_clean_stop` in the process tests.

**Cost.** A stop takes 200 ms longer.

## Members of a pair

- **Found by:** The model developer of the first fix.
- **Symptom:** `stop` exited with 0 although the last write of a primary or a standby failed.
- **Cause:** A member answered before it stopped.
- **Fix:** Every stop request waits for one report, which follows the close of the WAL. This shares its change with
  K209.
- **Test:** `stop_of_a_member_fails_if_it_cannot_record_a_clean_stop`. It fails without the fix.
- **Cost:** The response to a stop of a primary follows its handover.
