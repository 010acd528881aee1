# K257: a standby with `results/` or `history/` on a volume never got in sync

- **Found by:** A model tester.
- **Symptom:** Each session failed with "Invalid cross-device link".
- **Cause:** The standby renamed files between the data directory and its subdirectories, and renamed those
  subdirectories themselves.
- **Fix:** Partial and staged files are inside their own subdirectory. `replaced.TIME` gets each file by a hard link, or
  across volumes by a copy.
- **Test:** `standby_with_its_history_on_another_volume_gets_in_sync`. It fails without the fix.
- **Cost:** With such a layout, `replaced.TIME` takes space on the volume of the data directory.
