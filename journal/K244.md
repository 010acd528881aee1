# K244: SIGHUP ended a member during a switchover

- **Found by:** A model tester.
- **Symptom:** The former primary died by signal 1.
- **Cause:** `exec` resets the handler until the new image installs it again. Every first start had the same window.
- **Fix:** SIGHUP is blocked before the `exec` and before the configuration is read, until the handler exists. Ignoring
  it instead would lose an edit that follows that read.
- **Test:** `reloads_during_a_switchover_end_no_member`. It fails without the fix.
- **Cost:** None.
