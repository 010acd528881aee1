# K254: a stall during a ledger outage stopped a pair

- **Found by:** A model tester.
- **Symptom:** After a restart of the primary's host daemon, both members answered 503 until the ledger returned.
- **Cause:** Since K124's fix a stall started a handover, which ends the session, whether or not the standby could take
  over.
- **Fix:** A stalled primary has the standby query the ledger, and hands over on a positive report.
- **Test:** `pair_serves_after_a_restart_of_the_host_daemon_during_a_ledger_outage`. It fails without the fix.
- **Cost:** One query of the ledger before such a handover.
