# K38: a copy of a hosted node disconnected the original

- **Found by:** A model tester.
- **Symptom:** The copy was refused, but the running node lost its session with the host daemon, and its peers.
- **Cause:** The opening read the tail, which revokes its writer, before it took the witness counter's lock.
- **Fix:** The lock is a separate step, which precedes every request to the daemon. A copy with another witness
  directory shares no lock, and is still a second process like any other.
- **Test:** `copy_of_a_hosted_node_leaves_the_session_of_the_original`. It fails without the fix.
- **Cost:** None.
