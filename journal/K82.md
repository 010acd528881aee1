# K82: `promote` during a catch-up loses payments

- **Found by:** A model tester.
- **Symptom:** The promoted member lacked payments that both members had stored.
- **Cause:** The standby deleted result files and replay tags after the initial copy, while its only snapshot still
  needed them.
- **Fix:** The initial copy deletes only history files. The others are deleted once the new snapshot is durable.
- **Test:** `files_of_the_stored_snapshot_are_deleted_only_after_the_next_one`. It was not run without the fix.
- **Cost:** Obsolete files stay until the first snapshot.

## A catch-up that began with `replaced.TIME`

- **Found by:** The model developer of the first fix, by reading.
- **Symptom:** A promotion before the first checkpoint of such a session had its WAL, but its results, replay tags and
  forwards were only in `replaced.TIME`.
- **Cause:** The WAL was copied there, and the other files were moved.
- **Fix:** Result and replay files are linked, and stay until the next snapshot. The history is still removed, and the
  file `moved-history` names its copy. A promotion or a claim copies it back unless the WAL has had a snapshot since.
- **Test:** `promotion_before_the_first_snapshot_has_every_preserved_file`. It calls the new function, so it was not run
  without the fix.
- **Cost:** Such a promotion copies the history.
