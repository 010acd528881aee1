# A restart is not a restore

Version 0.1.0 could not tell the two apart. After every start it withheld failures until each peer had answered, so one dead peer
blocked results. After a real restore it still trusted the backup's open invoices until a peer contradicted them.

The node now decides at its start ([witness](witness.md)), and each channel is stale, unverified or verified.

| choice | alternative | reason |
| --- | --- | --- |
| An unverified channel delays only a forwarder's payment on a registration | Treat it as verified | A rollback that nothing shows would cost the forwarder its funds |
| A stale node gives up on open invoices at once | Reopen them when no channel shows a loss | A cancellation leaves no trace in any channel |
| Orphans are related by their lock | Pair them again by amounts and fees | The guess was wrong for shared hashes, and attempt locks make it unnecessary |
| The payer lists its last 512 settles, and every unacknowledged one | A list that is complete from a stated id | The payee's action is the same whether a settle is absent or too old |
| The ledger names the proofs by which it paid | Infer them from the amounts | Amounts do not show which HTLCs remain unpaid |

## Second copies

The ledger gives a node to one process. Letting the newest connection win, as before, lets a forgotten copy displace the real node.
Letting the oldest win locks a node out after a power loss, until its dead connection times out. The ledger therefore challenges
the owner, and 3 s of silence end its claim. The disk stores the id of each process that asked, so the grant also reveals a disk
that has missed a whole run.

## Clocks

Timeouts run on a monotonic time that the WAL continues across restarts. The wall clock only labels records and expires invoices.
Version 0.1.0 used one clock that never went back, so a single step forward expired invoices until real time caught up.
Retention uses the lesser of the two, so a wrong clock deletes nothing.
