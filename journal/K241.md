# K241: a second start with `--standby` after `remove` never served

- **Found by:** A model tester.
- **Symptom:** The node's only process, at a new address, remained a standby.
- **Cause:** Only the first start knew that the directory provably had the node's newest grant.
- **Fix:** That start stores the incarnation in `proven-incarnation`. A directory without that proof, as after a power
  loss before the first start, still waits at a new address: it is indistinguishable from a clone of the running machine
  that was started as its standby, and which must not take the node.
- **Test:** `second_start_with_the_standby_option_does_not_undo_a_removal`. It fails without the fix.
  `start_with_the_standby_option_after_a_power_loss_does_not_undo_a_removal` is the expected-failure test of the remainder.
- **Cost:** One small file.
