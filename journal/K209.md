# K209: a primary that handed over did not stop cleanly

- **Found by:** A model tester.
- **Symptom:** After a successful `stop`, the directory did not open without the host daemon.
- **Cause:** A handover ended the driver with an error that skipped the close of the storage, and the process turned
  that error into success.
- **Fix:** A handover during a requested stop closes the storage like any stop, also if the standby has not taken over
  yet.
- **Test:** `primary_that_hands_over_stops_cleanly`. It fails without the fix.
- **Cost:** Such a stop fails if the host daemon is down, although the standby takes over.
