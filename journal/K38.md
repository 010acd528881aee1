# K38: a copy of a hosted node disconnected the original

- **Found by:** A model tester.
- **Symptom:** The copy was refused, but the running node lost its session with the host daemon, and its peers.
- **Cause:** The opening read the tail, which revokes its writer, before it took the witness counter's lock.
- **Fix:** The lock is a separate step, which precedes every request to the daemon. A copy with another witness
  directory shares no lock, and is still a second process like any other.
- **Test:** `copy_of_a_hosted_node_leaves_the_session_of_the_original`. It fails without the fix.
- **Cost:** None.

## A rollback of the host daemon's directory across a reboot

- **Cause:** Only the witness showed it, and a reboot removes that.
- **Fix:** The node's log lacks the ledger's [token of the disk](K77.md), so its grant finds it stale.
- **Test:** `rollback_of_the_host_daemons_directory_is_revealed`. It fails without the fix.
- **Remains:** A lost period without an exchange, as in [K25](K25.md). `host_rollback_across_reboot.py` shows it by pausing the ledger.
