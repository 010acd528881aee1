# Hot standby

## Problem

A lost disk lost confirmed invoices, payments and income, because peers can rebuild only channels. A cut-off machine took its
channels away until it returned. The figures of the result are in [docs/standby.md](../docs/standby.md).

## Options

Only the chosen ones were built. The others were judged on paper.

| question | option | verdict |
| --- | --- | --- |
| Who decides | Three `openraft` members | Also one round trip per commit. It fails over without the ledger, and loses a follower without a pause. It needs three machines that hold the seed, a second log under the WAL, and still a grant to fence the old leader at its peers, so a takeover would wait for the ledger anyway |
| | Two members and a record on the ledger | Chosen. The price is a pause of up to 300 ms when the standby hangs, and a stall if the ledger is down too |
| What is in sync | A flag, and a durable fence on the standby | A write on the takeover's path, and a flag cannot tell which connection it means |
| | The id of one connection, which is never resumed | Chosen. Closing the socket is the fence. Every reconnection costs a checkpoint |
| Compaction | The standby runs a switch and takes its own snapshots | Faster takeover of a long WAL, but a second implementation of every file's life cycle |
| | It asks the primary for a checkpoint | Chosen. Catch-up is the first checkpoint, and it reuses the backup's read of committed state |
| Where the link runs | In the driver | Fewer wake-ups, but a blocked write would stop heartbeats and the update that ends the wait |
| | A thread with its own ledger connection, started at the first offer | Chosen |
| Switchover | Drain, and let senders retry | Fails payments that have one attempt |
| | Peers sign adds for 2 s without a session, and the new primary defers forwards as long | Chosen. Slot limits still apply, and retransmission already delivers such adds |

## Wrong guesses

- A refused member whose address the record names as primary was taken for a second copy, and exited. The model found two
  schedules in which a legitimate member did that, in 13 and 15 steps: a crash just after a takeover's grant, and a clearing
  update that arrives after its sender has lost its disk. Forty simulated schedules had found neither. A process now exits
  only if another owner at its address has displaced it or kept the node.
- The witness's verdict `Empty` was read as "has no data". It describes the opening, so a standby that had never restarted
  overwrote the last copy of the history after its primary had lost its disk. A model review of the code found this, and
  that a damaged result file on the primary replaced the standby's intact one.
- The client returned the last attempt's error, so `not_primary` could hide an interrupted payment.

## Measurement notes

- The hub lost 29, 17 and 22% of its throughput in the three pairs of runs. These were unoptimized builds, whose forwards
  cost far more CPU, so they do not show that a release build loses at most a quarter. Latency was not measured.
- The run with 10 s ticks had a drain timeout of 10 s, and two swaps with holds of 650 and 1,070 s. Its audit therefore
  reported promise 2 for those two rows, and promise 3 for 123 msat, which we take to be their unbooked upfront fees. It was not repeated.
- A third of the 1,000 faults were near an outage of the single ledger replica. All slow takeovers were among them.

## Open

No run has used several machines. Its question: with one of four hosts cut off for 15 s, do 99% of the honest payments settle
when hundreds of standbys ask the ledger at once? The launcher survives no power loss of its host, and sends a node's payments
from the node's first host, so it must change first. A silent peer is still detected after 2 s, not from its round trips.
