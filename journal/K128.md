# K128: `--allow-data-loss` left a node unable to start, or a channel locked

**Found by** a model tester, on real processes (`services/ledger_data_loss_scid_reuse.py`, `services/ledger_data_loss_undone_close.py`).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A node with an intact disk never started again | The ledger assigned the scid of an undone channel again, and the node stored the new record over the old channel | After an accepted loss, scids continue from the Unix time in ms. A node ignores a record whose ends or deposits differ from the stored ones |
| A channel stayed `closing`, with its capacity locked | The node had booked the undone payout, and submits nothing for a paid-out channel | It force-closes the channel |
| An undone channel stayed active | Nothing checked that the ledger lists a stored channel | A session needs the ledger's record |
| A surplus or an upfront fee counted twice | Each payout booked the updates that had never arrived | The link stores that its payout was undone, and a later one books only the HTLCs that still have a record |

A count of the accepted losses would not do for the first scid: two restores of one copy have the same count.

**Tests.** `ledger_data_loss` on processes. Both fail on the earlier release. `repeated_payout_is_booked_once` in the simulator
fails without the last row's fix.

**Cost.** Eight bytes in each block, in storage format 4, and scids of 13 digits after a loss.

**Remains.** A data directory that the earlier release has already overwritten needs a restore.

A repeated payout also books no update that the lost one lacked: `repeated_payout_books_an_update_that_the_lost_one_lacked` is expected to fail.
