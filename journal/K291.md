# K291: a restore or a promotion made a hosted node's settled payments unknown

**Found by** a model tester, on real processes.

**Symptom.** All 30 payments since the last snapshot became `outcome_unknown` and lost their preimages. The backup was taken after a clean restart without the ledger, or a
cleanly stopped member was promoted.

**Cause.** A stale start withdraws the results of the WAL's last frame, which a copy can hold although the original lost it. A host daemon's whole tail is recovered as one frame.
The list was also made after a clean stop, and stored until the next grant, so a backup could carry it.

**Fix.** Each record states the sequence that was durable at its commit, and only later results are listed. A start whose witness shows the original disk lists none.

**Tests.** `stale_disk_keeps_the_durable_results_of_joined_records` and `backup_after_a_restart_without_the_ledger_keeps_the_last_result`, in the simulator. Both fail without the fix.

**Cost.** Nine bytes in each WAL record of format 4.

**Limit.** After a reboot or in a copy, the results of the last write are still withdrawn if no later record shows that it was durable.

**Seen again.** An outside check that copies a paused node under load failed in some runs, at 0.4.0 and later: one of three runs of its takeovers with the release, and one of two with format 5. Its runs with lost disks
and ledger transfers passed, three times and twice. All four changed results, a cancellation and three payments, were reported 21 to 103 ms before their copy. For the payments the record shows that only reads and repeats followed, so they were in the last write.
