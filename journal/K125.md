# K125: a ledger outage and a harmless event stopped a pair

- **Found by** a model tester.
- **How it showed.** Without the ledger, a stall of the link for 1 s stopped the API, and `remove` or `switchover` stopped the node.
- **Cause.** All three led to `Clearing`, which only the ledger ended.
- **Fix.** In `Clearing` the primary serves while the standby acknowledges. A removal delays no output, and is refused without a ledger connection. A switchover first has the standby query the ledger.
- **Test.** `pair_serves_after_a_stall_of_its_link_during_a_ledger_outage` and `switchover_and_removal_have_no_effect_during_a_ledger_outage`, in `process/standby/handovers.rs`. It fails on the released binary.
- **Cost.** One query of the ledger before a switchover.

## A closed connection

- **Found by:** A model tester.
- **Symptom:** A reset of the members' connection during a ledger outage stopped the node until the ledger returned.
- **Cause:** A session ended with its connection, and only the ledger can replace a session.
- **Fix:** The primary keeps its unacknowledged records, dials again while the ledger has not cleared the session, and
  repeats them. The standby accepts that only in the process that has received the session, which has made no claim. To
  both state machines this is a stalled link. A restarted standby still needs the ledger: its WAL does not store the
  sequence of its last record, a new checkpoint needs a confirmed state, which needs the standby, and a copy of a
  cleanly stopped directory could present the continued session without its later records.
- **Not attempted:** Those reasons are no proof, since two of them are choices of the design. A model reviewer proposed to store the
  session and the sequence, and to resume after a restart that the witness confirms.
- **Test:** `pair_serves_after_its_connection_closes_during_a_ledger_outage`. It fails without the fix. The simulator
  and the model do not reconnect.
- **Cost:** One more copy of each record in the replication thread, not measured.
