# K276: a switchover failed if the standby's ledger session was relayed

- **Found by:** A model tester.
- **Symptom:** `switchover` reported that the standby did not take over.
- **Cause:** A takeover opens a new session, which waited 3 s for the leader before it asked a follower. The primary had cleared the
  session by then.
- **Fix:** The sessions of a process ask for a relay at once if its last session as a standby needed one.
- **Test:** `switchover_reaches_a_standby_whose_ledger_session_is_relayed`. It fails without the fix.
- **Cost:** None.
