# The books

**Problem.** An operator could not close a month. Totals had no dates, transfers and ledger fees had no record, retention dropped the upfront fees of failed forwards,
and nothing said what a restore had hidden. Every change of the funds needs a dated record, at no cost to a forward.

## Options

Only the chosen ones were built.

| question | option | verdict |
| --- | --- | --- |
| Where the rows come from | Merge the forwards, payments and invoices at query time | No new storage, but three orders, three retentions and no running balance |
| | A row for each forward | A second history at 50,000 rows a second, which a flood of failures could displace |
| | **A row for each payment and receipt, and the fees summed by second** | A forward costs one comparison. The sums are differences of the totals, so they cannot disagree with `getinfo` |
| When a second ends | On a timer | One more write for each active second of every quiet node |
| | **At the next booking or query** | The row gets the time of its own second |
| Transfers | Infer them from the account | Indistinguishable from a late settle whose receipt a crash has lost |
| | A list on the ledger | Would name each payer, but its state keeps no order of transfers |
| | **Two totals in the heartbeat** | The ledger derives them at its start, so nothing stored changes |
| A data loss | Book each step of the recovery | Dozens of paths, each of which must be exact |
| | Compare when no HTLC is pending | A hub never has that moment |
| | **Compare at each heartbeat, and allow for the pending HTLCs** | Five corrections, in `reconciliation.rs` |

The comparison also checks every other booking. The campaign requires that a node with intact records books no adjustment at any heartbeat, and that every honest
node's balance equals its funds after the drain, whatever it has lost.

Dates are not forced to rise, because one wrong step ahead would then spoil every later date. A step back starts a *run*, and a time range is one binary search for each run.

## Mistakes

The check first ran the network for further heartbeats after the outcome check, which had already closed the checker's histories. Five of 6,000 seeds then failed on an unrelated property.
The wait is now part of the drain.

A forward that the node had paid counted as funds until its payer paid or it was given up. A payer that has lost its data can leave a detached HTLC undecided indefinitely
(seeds 113722 and 117578), and the books then overstated the funds. Such a debt is now the movement `unpaid_forwards`.
