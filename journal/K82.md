# K82: `promote` during a catch-up loses payments

- **Found by:** A model tester.
- **Symptom:** The promoted member lacked payments that both members had stored.
- **Cause:** The standby deleted result files and replay tags after the initial copy, while its only snapshot still
  needed them.
- **Fix:** The initial copy deletes only history files. The others are deleted once the new snapshot is durable.
- **Test:** `files_of_the_stored_snapshot_are_deleted_only_after_the_next_one`. It was not run without the fix.
- **Cost:** Obsolete files stay until the first snapshot.
