# K289: two tests timed out on a busy machine

- **Found by:** A test run under load. Both time out again at `nice -n 14` beside a build.
- **Symptom:** Timeouts in `history_results_settings_and_revocations_move_to_the_standby` and `isolated_leader_catches_up_from_a_snapshot`.
- **Cause:** One timeout covered each test's whole setup: about 1,000 synced requests in 60 s, and 1,000 blocks in 90 s. The first made
  steady progress until then. For the second this is inferred: its timeout began 5 s into the test, where that wait starts.
- **Fix:** The timeouts apply to each request and to each hundred blocks. The conditions are unchanged.
- **Test:** Those two.
- **Cost:** None.
