# Testing splices

A model tester that did not write splices read them for ways to lose funds, reproduced each finding, and reviewed the checks that came with them.

## Lost funds

Proofs from before a withdrawal can give one side a negative balance, and the ledger clamps the payout. That is a minimum payout in effect, with the fault for which
[the design](splices.md#no-minimum-payouts) rejected those: the payout already contains transfers that the paid proofs lack. Everything that corrects a payout afterwards paid them again.
Each case needs a close with old evidence, a peer that misses the dispute window, and a withdrawal of received funds. `spliced_refunds` has the tests.

| finding | fix |
| --- | --- |
| A cheater withdraws what it has received, stays away while its restored peer closes, and is refunded that amount | The closer subtracts the clamped amount |
| It shows an older proof, in which the withdrawn HTLC is pending and registered | Evidence that does not cover the clamped amount gets no answer |
| An honest absent node repeats a settle that the stale closer has withdrawn, and loses it | It repeats no settle that the clamp has paid |
| A cheater provokes that repeat with an old proof, even against a watchtower | The same |

The first fix of the third case let the closer refund the repeat. That left the fourth, because a cheater refunds nothing. A closer that misses a repeat for this reason had the settle in its lost period.

A refund was bounded only by the closer's gross transfers, so after an empty disk a cheater could reach what the closer had withdrawn. It now waits until the payout and the peer's repeated settles cover it.
The campaign had found none of this: its cheaters forge no refund request, and its stale closes rarely lacked a withdrawal. Half of those with splices now have two more just before the loss.

## Wrong answers

| finding | fix |
| --- | --- |
| Concurrent repeats of one `rebalance` took each other's receipts, and got 500. By reading, each could also choose another method | Requests with one key run in turn |
| The key of a circular `rebalance` returned 200 for other channels | 409 |

## Read without a finding

Consents that are replayed, delayed or merged; old close agreements; reservations across restarts and takeovers; a queued withdrawal of an earlier process; a peer's forged reservation.

## Checks

| check | was | is |
| --- | --- | --- |
| Prepayments on real processes | Unaccounted for. `splices` had turned them off, and `faults` failed | Each attempt matches one combination of its route's quotes, to the msat |
| `capacity` | Any capacity of any channel, once the record had a splice | A sum of each end's first splices |
| One splice per request | Any extra splice in a schedule with automatic refills | A withdrawal and its deposit, unless the node has lost data or reported the failed deposit |
| A rejected splice is not applied | Exempt if the request was repeated | Holds for the last answer |
| A balance from proofs that precede a withdrawal | Exempt forever after a data loss | Only while the channel is unconfirmed or closing, or the loss is hidden |
| Automatic refills under faults | 2 in 30,000 schedules | 69 in 15,000 |

## Three later fixes

| id | fix | rejected |
| --- | --- | --- |
| K353 | A session that needs no rebuild resumes with unequal counts of splices, which a running session has too. The model requires that each end knows its own withdrawals | Records that the ledger signs, which the peer would pass on |
| K354 | Fees from the ledger that are a level above the last known ones count as raised. That misses an operator's change in the lost period | The operator's fees in the ledger's record, which would be exact |
| K355 | An unknown key is refused for a day after a data loss, as for a keysend, unless it is dated | A record of the key on the ledger, which costs more than the circular payment saves |

A process that resumes from a memory snapshot can spend a withdrawal or forget a consent. That has the trigger of K25, and [the limits](../docs/protocol.md#limits) list it.
