# K255: an outage of the host daemon ended a member of a pair

- **Found by:** A model tester.
- **Symptom:** After about 12 s the member exited with status 3, and the node had no standby when the daemon returned.
- **Cause:** Since K124's fix the outage changes the roles. Each change opens the WAL again, which gave up after 10 s.
- **Fix:** A member waits for its daemon before each opening. SIGTERM ends that wait.
- **Test:** `primary_hands_over_when_its_host_daemon_ends` now outlasts that timeout. It fails without the fix.
- **Cost:** A waiting member serves no API, and one with a wrong `host_directory` warns instead of exiting.
