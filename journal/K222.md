# K222: `--standby` undoes `standby remove`

- **Found by:** A model tester.
- **Symptom:** Each restart made the node a member again. With a new address it never served.
- **Cause:** Any directory without a membership file counted as joining.
- **Fix:** A joining member ends its membership if the ledger's record has no standby, and the member has the primary's
  address or provably the disk of the newest grant.
- **Test:** `standby_option_does_not_undo_a_removal`.
- **Cost:** With `--standby`, such a node replays its WAL twice, and serves only once it has reached the ledger.
