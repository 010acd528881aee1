# K125: a ledger outage and a harmless event stopped a pair

- **Found by** a model tester.
- **How it showed.** Without the ledger, a stall of the link for 1 s stopped the API, and `remove` or `switchover` stopped the node.
- **Cause.** All three led to `Clearing`, which only the ledger ended.
- **Fix.** In `Clearing` the primary serves while the standby acknowledges. A removal delays no output, and is refused without a ledger connection. A switchover first has the standby query the ledger. A session whose connection has closed is still never resumed: a new one would leave the old one in sync on the ledger, and an old copy of the standby could present it.
- **Test.** `pair_serves_after_a_stall_of_its_link_during_a_ledger_outage` and `switchover_and_removal_have_no_effect_during_a_ledger_outage`, in `process/standby/handovers.rs`. It fails on the released binary.
- **Cost.** One query of the ledger before a switchover.
