# K84: a restarted standby takes the node with an empty disk

- **Found by:** A model tester.
- **Symptom:** A standby that was restarted without `--standby` before its first session became the node.
- **Cause:** Nothing stored the role before the first session.
- **Fix:** The standby writes its membership file as soon as it has locked its directory. Until the first session,
  `seed.paired` records the role too, for the loss of that directory.
- **Test:** `standby_remains_one_after_a_restart_before_its_first_session`.
- **Cost:** A node that was started with `--standby` by mistake needs `standby promote`.
