# K37: a rollback of the ledger's machine went unnoticed if every node restarted

**Found by** a model tester, on real processes (`recovery/reproduce.py ledger_rollback_unrevealed`).

**Symptom.** An old copy of the ledger served, and a confirmed transfer was undone.

**Cause.** A node kept the ledger's signed checkpoint only in memory.

**Fix.** Each WAL record of a node carries the checkpoint if that has changed, so no stored decision depends on a later block. A receipt
or a change of the account causes a record, because the API reports it. A tick alone causes none. A permanent checkpoint needs a way to accept a loss:

- A client says whether its checkpoint is from an earlier process. After `--allow-data-loss` the ledger ignores such a one.
- A stopped ledger stores the checkpoint's `reset_count`, so the next accepted loss exceeds it even if the wall clock has stepped back.
- A restart of all nodes was the only way to continue with replicas that had all lost blocks. A replica that a checkpoint has stopped now
  accepts `--allow-data-loss`, and every message between replicas carries the count.

**Tests.** `restarted_payer_or_payee_stops_a_ledger_that_has_lost_their_transfer`, on processes, fails without the fix.
`stored_checkpoint_stops_an_old_copy_until_the_loss_is_accepted` and `loss_that_is_accepted_on_one_replica_stops_no_other` in
`sablewire-ledger` use the new interface, so they have no run without it.

**Cost.** 89 bytes in a record about once per heartbeat, and a durable write before the answer to a transfer. Storage and wire format 4.

## What has no fix

Take a snapshot of the ledger's machine at block n, and compare two histories.

1. The machine loses power at block n, and starts again. A set N of nodes never returns, or returns with disks from before n.
2. The ledger confirms further blocks, which only N sees. The machine starts from the snapshot, and N behaves as in 1.

Every disk that the ledger or a connected node can read, and every message, is the same in both. So any rule serves in both or in neither.
It must serve in 1, or one departed node would end the network at the ledger's next reboot. If N is only late, the histories are
equal until one of its nodes connects, so no finite wait helps either. That node now stops the old copy, also after its own restart.

`old_copy_serves_no_node_while_every_newer_checkpoint_is_absent` shows this, and is expected to fail.
