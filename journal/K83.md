# K83: a standby from a volume snapshot replaces the primary

- **Found by:** A model tester.
- **Symptom:** After a ledger outage, confirmed invoices gave 404.
- **Cause:** A standby presented its session although no witness proved that its disk had every record that it had
  acknowledged.
- **Fix:** Without that proof, the standby durably gives up the takeover with that session. Marking the disk stale was
  rejected: a member that loses power during its takeover would then report a loss that it has not had.
- **Test:** `standby_from_a_volume_snapshot_does_not_take_over`.
- **Cost:** If the standby's machine loses power and the primary's disk is lost before the next session, the node needs
  `standby promote`.
