# K263: a stalled checkpoint connection kept a standby out of sync

- **Found by:** A model tester, with a TCP proxy.
- **Symptom:** The standby stayed `catching_up`, and no new session started.
- **Cause:** Only the connection for records has heartbeats.
- **Fix:** The standby ends the session if it waits 10 s for a message of a checkpoint. Each such timeout doubles the
  next, because the primary is also silent while it compares large files.
- **Test:** `stalled_checkpoint_connection_ends_the_session`. It was not run without the fix.
- **Cost:** A slow catch-up can need a few sessions.
