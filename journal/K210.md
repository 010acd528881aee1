# K210: `stop` succeeded although the final write failed

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** On a full disk `stop` exited with 0 and the node with 3. The moved directory was stale, and its open invoices became `outcome_unknown`.

**Cause.** The response preceded the stop.

**Fix.** The node answers once its clean stop is durable. Otherwise the request ends with an error.

**Test.** `stop_fails_if_the_node_cannot_record_a_clean_stop` in the process tests.

**Cost.** A stop takes 200 ms longer.

**Remains.** A member of a pair still answers before it stops.
