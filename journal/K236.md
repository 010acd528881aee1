# K236: A new address discarded the other edits of a standby

**Found by** a model tester, on real processes of `9dd5b4a`.

**Symptom.** A standby restarted with a new `announced_address` and `allowed_peers`, and the latter never applied.

**Cause.** Any other address in the stored settings was taken for a copy of the primary's directory.

**Fix.** The standby logs the differing keys, and applies them at its first session unless the stored address is the primary's.

**Test.** `edit_applies_together_with_a_new_address_of_the_standby` and `copy_of_the_stored_settings_of_the_primary_creates_no_edits` in the
process tests.

**Cost.** A copy of a third member's directory now counts as that member with an edited file.

## A restart or a takeover before the first session

- **Found by:** The model developer of the first fix.
- **Symptom:** The logged keys did not apply.
- **Cause:** They were only in memory, and only a session applied them.
- **Fix:** They are stored in `inherited-settings.toml`. A takeover applies them too, because a copy of the primary's
  directory cannot take over.
- **Test:** `edit_with_a_new_address_survives_a_restart_and_a_takeover_before_the_first_session`. It fails without the
  fix.
- **Cost:** One optional key in that file.
