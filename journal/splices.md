# Splices

**Problem.** Under one-way traffic a forwarder's income stopped after 99 payments, and the only remedy, a circular payment, cost twice what it restored.
A channel that never splices must not pay for the feature: its proofs are the main figure.

The first design had proofs and close agreements name both sides' deposits and withdrawals, stored each reservation, and kept both `transferred` totals on the
ledger as minimum payouts. Working it out removed all three. The options were compared by reasoning, and only the chosen ones were built.

## What names a splice

| option | verdict |
| --- | --- |
| Each proof | 32 more signed bytes, or a second proof format beside the stored one. Both ends must also switch at one sequence, although each direction has its own writer |
| A reservation HTLC, as a carrier is | Recovery would come free. But the amount counts twice between the ledger's block and the HTLC's removal, and it takes a slot |
| **Only the ledger's record** | `transferred` is cumulative, so a payout is funding plus net transfers in any order. No proof, signature or WAL entry changes |

A close agreement with absolute payouts is wrong after a splice: a deposit makes the ledger refuse it forever, and a deposit with an equal withdrawal of the other side
pays the wrong amounts. It now states the payouts as if no splice had occurred, modulo 2^64, since one can be negative. Old agreements mean the same.

The channel's record keeps its old bytes while it has no splice. Formats 1 to 4 then need no second record type, and the genesis hash stays.

## Reservations

A stored reservation is lost with its disk, after which a cheater spends the amount and then withdraws it. The consent names its signer's incarnation instead, and the
ledger compares that with the grant. Nothing is stored, and a restart, a restore and a takeover are one case. It costs a failed withdrawal when the peer restarts within that block.

A proof that spends a reservation was first a violation. The two ends see an expiry at different times, so that needed one more acknowledged message. It now only ends the connection.

## No minimum payouts

| option | verdict |
| --- | --- |
| Both `transferred` totals as minimums | A peer that has missed the window repeats the settles that the paid proof lacks. The minimum already includes them, so it pays twice, and the closer's signatures prove no refund |
| The whole evidence of each withdrawal | Correct, but stores up to 460 KB for each channel, and makes a withdrawal as heavy as a force-close |
| **None** | Old proofs hide the same transfers with or without a splice, and the clamp only moves a payout towards the true balance. A refund must count the clamp, which at first it did not ([test](splice-tests.md)) |

A victim that misses the dispute window thus still risks its balance, as before, and never what it has withdrawn.

## What the checks found

| finding | by | fix |
| --- | --- | --- |
| "My proof is unfunded, so I have lost data" is false for the old proof that a restored peer shows after a withdrawal. It would have force-closed an intact channel | Reading | The record has the withdrawal's sequences |
| A claimed gap let a cheater pass the reservation in a rebuild | Reading, then a mutant | The rebuild checks it |
| A backup can hold an undelivered proof whose funds a later disk has withdrawn, or is withdrawing | Reading, then a mutant | A stale node drops it |
| That rule first applied to every disk, so a node that had overdrawn dropped proofs with an intact one | 14 of 3,000 schedules with splices | Only a stale disk drops |
| A process that resumed from a memory snapshot reported a withdrawal as failed that its lost period had submitted | 3 of 15,000 | Each failure is confirmed with the ledger |

The checker's rule that no node returns to an older proof now exempts one case: a cheater that has obtained a consent behind its own switch, for proofs that its payee has not stored.

An incoming update no longer sums the outgoing HTLCs, since it can only raise the own balance.
