# K162: A reload of a half-written file deleted results

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** `max_paid_results_mib = 1024`, cut after its first digit, deleted settled invoices before the complete file was reloaded.

**Cause.** The reload guarded only the two `history` limits.

**Fix.** One list has every limit whose lowering is irreversible: the two of the history, the two of the results, and `max_stall_ticks`,
which force-closes channels. Reloads and a standby's edits both use it.

**Test.** `sighup_lowers_no_limit_that_deletes_results_or_closes_channels` in the process tests.

**Cost.** Lowering these limits needs a restart.
