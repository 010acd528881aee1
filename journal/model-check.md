# Model check

**Problem.** The channel protocol was reasoned on paper, and seeded simulation samples only some interleavings. The first model
restated every rule, had one payment and no stale disk, and claimed "every hop or none" only without closes and long outages. The
limits that later reproduced on real processes were outside what it checked.

## Options

| option | outcome |
| --- | --- |
| Check the whole `Switch` | Not built. It holds timers, a random generator and counters, so equal situations are never equal states |
| Restate everything | The first model. Nothing tied its decisions to the code |
| Call `resolve` and `compute_payouts`, and restate the code around them function by function | Chosen. All four bugs below were in that surrounding code, and none in `resolve`. Restating it literally, not as it was meant, is what found them |
| One product of all faults | Too large. On A-B-C, about 1,000 states become 10,000 to 40,000 with any one kind of fault, and over 2 million with crashes, two closes and missed windows |
| Several HTLCs in a channel | Not built. With one channel for each hop a proof has five values, and two payments need no new logic. It leaves the effects of a shared sequence to the simulator |

Timers are actions that are always enabled. A message is delivered by reading the peer's durable state, which covers every delay
and retransmission without queues.

## What it found

With honest nodes and intact disks: nothing. With a rolled-back disk, the following. Each fix is a rule in `rules.rs`, and
`sablewire-model mutants NAME` prints the trace.

| finding | steps | fix |
| --- | ---: | --- |
| A forwarder lost funds. Its lost period had claimed the incoming HTLC and paid a late settle. After the restore, the payout failed the outgoing HTLC without any answer of the registry, and the node released an incoming HTLC that was owed | 23 | `DetachedSuccessorAsksRegistry` |
| A forwarder lost funds. Its lost period had refused a deferred add. After a hidden rollback it forwarded that add as soon as the outgoing channel was verified | 21 | `DeferredAddAwaitsIncomingChannel` |
| A restored receiver released an HTLC while its lost period's claim was still in the ledger's queue. The claim charged the sender, and the forwarder kept the amount | 17 | `ForeignClaimDelaysIncoming` |
| That fix covered only queries about incoming HTLCs. A forwarder released after the expiry of its outgoing one. It takes four nodes | 22 | `ForeignClaimDelaysOutgoing` |

These had no fix, and widened the documented limits:

- A forwarder keeps a late settle of an attempt lock too, if its lost period detached the outgoing HTLC. The payee repeats its
  fulfill, but no signature shows whether a removal was paid, so paying on it would let a cheater be paid twice.
- After a hidden rollback a receiver can cancel a paid invoice, accept a second payer, or claim a hold that it had released.
  Revealing only on verified channels would prevent the last, but a restarted receiver of a swap could then not claim without its peer.
- A stale node that force-closes harms an honest peer that misses the dispute window, as a cheater would.

The first model found four wrong reports on closing channels: success at a fulfill that was too late to register, a decided settle
dropped by a force-close, an invoice cancelled although the payer's last proof paid it, and a settle voided by an unseen release.
Late settles and the settle list now cover them.

## Mistakes in the model

- An exception that is too wide hides a bug. "The outgoing HTLC is detached" also matched a detachment after the restore, and the
  model then passed without the settle list. "Two payers of a plain lock" likewise passed without the sender's wait. Surviving
  mutants showed both, and both exceptions are narrower now.
- "A stale channel books no registration" looked unnecessary with a known rollback, because a stale forwarder submits no claim. It
  matters when a hidden rollback is revealed after the claim, which needed a third channel in the model.
- "Settled means paid" failed for a sender whose cheating peer releases the HTLC and never reconnects. The sender still owes it.
- Claims had one deadline for each lock, which could not say whose claim survives a restore. They are now kept for each HTLC.
- In the first model, a cheating payer's empty message set was delivered as a proof, and two reachability properties could not
  hold with the cheater at the receiver.

## Second processes, forks, loops and swaps

The model of grants, tags, refunds and notices was written from the design while the switch was being changed, and then aligned with the code.

| option | outcome |
| --- | --- |
| A second set of transitions for the superseded process | Not built. Its state is swapped into the owner's arrays for one step instead, so both run the same code. A-B-C then has about 140,000 states, against 48,000 with one restore |
| Grants and leases inside the model of payments | Not built. Four starts alone have 680,000 states, which would multiply the others. The lease also protects a repeated request, and a hop has one HTLC |
| Two independent backups | Not built. One slot, which a restore may refill with the disk that it replaces, gives about 540,000 states. It omits a backup from the middle of the abandoned fork |
| Four hops around one restored node, unbounded | Not run on 2 cores. With held payments and eager peers the loop has about 150,000 states and the shared hash 380,000 |

The counterexamples, each against the design or its first implementation:

| finding | steps | fix |
| --- | ---: | --- |
| A forwarder lost funds. It closed with a stale disk, and its peer missed the window and booked the payout before the HTLC's expiry. The receiver then registered | 16 | `MissedWindowAwaitsExpiry` |
| A swap lost a leg. The peer's list of openings arrived before the leg's channel was rebuilt, or that channel was closing | 14 | Register the opening at once, without matching it to an HTLC |
| A sender was charged for a cancelled invoice. The listed opening of another payment was applied to an orphan that no tag named yet | 14 | Use only openings whose tag shows an own payment |
| A swap lost a leg if the backup already had its outgoing payment, and its incoming channel was closing | 15 | Register known payments too |
| A forwarder lost funds. One fork failed the incoming HTLC after its successor's expiry, and the other registered and paid | 22 | `FailedForwardIsDecidedAgain` |
| An HTLC was paid twice. One fork detached it, and the other settled it in a channel that was then closed | 21 | `PayoutSupersedesDetachment` |
| An HTLC was paid twice, or a cancelled invoice was paid. A stale node submitted a settle that the other fork had replaced | 18, 24 | `StaleProofIsOnlyFallback` |
| An unsynced copy reported a `cancelled` or a `settled` that the original had lost and contradicted | 10, 12 | Outside the model: the results of a stale disk's last record are in doubt |

The last four have one cause. The design withdrew a backup's releases, but a backup holds abandoned decisions, proofs and results as well.
An abandoned unpaid removal, and a swap with a closed channel, became limits. Ignoring a stale payer's proof widened another: a second
payer of a plain lock that reported `settled` for an add that never arrived keeps the amount after a restore (17 steps).

Wrong guesses:

- "A fork always implies a missed grant." A memory snapshot forks within one incarnation, so every stale disk withdraws its releases.
- The first fix for the submitted settle omitted the node's own proof only in a response. The model then let the stale node start the close.
- The first fix for the swap kept listed openings until all channels were verified. That missed the closing channel.
- "Even a proven gap must pay for a booked HTLC" was meant to stop a cheater with an old signature. After a hidden rollback it refuses an
  honest payer forever (14 steps).
- Eager peers looked harmless. With them, two restores and a close passed in 1.1 million states, because no statement stays unsent
  on a live connection. Without them, and with held payments, the same faults gave both double payments.

## Cost

A state consists of single bytes, and is hashed and compared as one slice. Payouts are tabulated once. An unoptimized build explores
about 65,000 states per CPU second, against 25,000 for the first model, and an optimized one about 200,000. The gains were not
measured separately. The tests search depth first for mutants: the two lost-funds traces then take about half and three quarters
of the states of a breadth-first search.

With 68 mutants the test profile optimizes this crate. Its tests take 5.7 CPU seconds, measured once on a loaded machine.
