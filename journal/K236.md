# K236: A new address discarded the other edits of a standby

**Found by** a model tester, on real processes of `9dd5b4a`.

**Symptom.** A standby restarted with a new `announced_address` and `allowed_peers`, and the latter never applied.

**Cause.** Any other address in the stored settings was taken for a copy of the primary's directory.

**Fix.** The standby logs the differing keys, and applies them at its first session unless the stored address is the primary's.

**Test.** `edit_applies_together_with_a_new_address_of_the_standby` and `copy_of_the_stored_settings_of_the_primary_creates_no_edits` in the
process tests.

**Cost.** A copy of a third member's directory now counts as that member with an edited file.

**Remains.** If the process ends or takes over before its first session, the logged keys do not apply.
