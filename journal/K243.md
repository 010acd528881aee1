# K243: a backup restored on a joining standby never served

- **Found by:** A model tester.
- **Symptom:** The node, started without `--standby`, remained a standby for good.
- **Cause:** Since K84's fix, the address in `seed.paired` stood for `--standby`, whatever the data directory held.
- **Fix:** It does so only for a directory without records. A restored or moved directory asks the ledger like any node.
- **Test:** `backup_that_is_restored_on_a_joining_standby_serves`. It fails without the fix.
- **Cost:** Such a start reads the WAL twice.
