# K92: a new node reported `outcome_unknown`

**Found by** model testers, on real processes (`protocol/new_node_restart_outcome_unknown.py`,
`protocol/new_node_restart_loses_invoices.py`, `clients/new_node_reports_outcome_unknown.py`).

**Symptom.** An invoice from before the first ledger connection became `outcome_unknown` at a clean restart. Failed payments became
`outcome_unknown` while a peer that had opened a channel before the node's first start was offline.

| Cause | Fix |
| --- | --- |
| Each start before the first channel list marked the disk stale again, with the invoices and payments that it had created since. A restored disk had the same fault | A current start marks nothing |
| An empty disk counted as a possible loss until every peer had answered | It is current from its first heartbeat, if it has missed no grant and its account has never been charged a fee |
| A restart extended the lost period by the life of a predecessor, although that had the same disk | The lost period of a possibly new node is not extended |

The grant alone would do, except for a node that last ran before the ledger stored grants, or whose grant was dropped. Such a node has
paid for its announcement, and waits for its peers as before.

**Tests.** `new_nodes` on processes, and `restart_between_a_restore_and_its_grant_keeps_the_new_invoices` in the simulator. All fail without the fix.

**Cost.** A node that is announced in the genesis, has never paid a fee, and lost its disk before the ledger stored grants, learns of the
loss from its peers, like a rolled-back machine.
