# Ledger rules: block space, fees and replay

The alternatives below were rejected by reasoning. Only the chosen rules were built.

## Block space

A registration that misses its deadline loses a payment, and a late response loses a channel's funds. Anyone can fill blocks.

| option | problem |
| --- | --- |
| First in, first out | One author delays everybody by the length of the mempool |
| Earliest deadline first | The author chooses the deadline |
| Fee auction | Every node needs fee estimation and bumping, and a rich attacker still wins |
| Reserved classes, with fair queueing by author in each | Chosen. Delay grows only with the number of funded authors |

Self-clocked fair queueing needs one ordered map, whose first entry is the next transaction and whose last is the right one
to evict. In the test, a batch of 128 registrations enters the next block behind a full mempool and 1,000 force-closes.

The first draft classified a transaction only on arrival. If both sides close at once, the second force-close becomes a
response, with a deadline, while it sits behind its author's other closes. It now moves to the reserved class.

## Fees of an empty account

A node whose funds were pushed to it has no balance but must be able to defend them. Free transactions invite spam. A fixed
credit lets a peer withhold settles until the credit is used up. The credit limit is the capacity of the node's unclosed
channels, since at that debt no payout is left to defend. The debt is unsecured: a party whose payout is zero never repays it.

## Replay

Nonces are random, so that a node with an empty disk needs no counter, and transactions have no expiry. Keeping every nonce
grows without bound, and pruning lets an observer replay an old policy. So only the authenticated author may submit, the last
4,096 nonces cover its own retries, and an open's nonce lives as long as its channel record. Closes and registrations are
idempotent.

## An HTLC that never expires

A payout waits for unresolved HTLCs, so a payer could lock a channel forever by submitting its own proof with a distant expiry.
The wait is capped at 2,500 ticks after the window. That cap opened a second hole, found when reading the switch: a receiver
accepted any expiry, so a hold invoice could be settled after the payout and reveal its preimage for nothing. Nodes now refuse
an incoming expiry more than 2,500 ticks ahead.
