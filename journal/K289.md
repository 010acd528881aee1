# K289: two tests timed out on a busy machine

- **Found by:** A test run under load. Both time out again at `nice -n 14` beside a build.
- **Symptom:** Timeouts in `history_results_settings_and_revocations_move_to_the_standby` and `isolated_leader_catches_up_from_a_snapshot`.
- **Cause:** One timeout covered each test's whole setup: about 1,000 synced requests in 60 s, and 1,000 blocks in 90 s. The first made
  steady progress until then. For the second this is inferred: its timeout began 5 s into the test, where that wait starts.
- **Fix:** In the first test, the timeout applies to each request of the setup, which precedes any fault. The second is not fixed, and can still time out on a starved machine.
- **Reverted:** A timeout for each hundred blocks in the second. A model reviewer noted that it raised a fault test's limit from 90 s to 900 s, for an inferred cause.
- **Test:** The first.
- **Cost:** None.
