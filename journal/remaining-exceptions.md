# The exceptions that remain

`exceptions.rs`, `reports.rs` and `swaps.rs` in `crates/sim/src/checker` have the exceptions to promises 7 and 8, and
[the protocol](../docs/protocol.md#limits)
lists them for users. Most arguments below have one form: two histories look the same to a node, and need different actions.
They assume the product's ground rules. A node has one disk and no trusted third party, a payment needs no ledger transaction,
and a forwarder must not lose funds. Where only a rule of that kind prevents a fix, the entry says so.

This is the state of 0.3.0. [K1](K1.md), [K27](K27.md) and [K28](K28.md) have since narrowed or removed rows 1, 8 and 9.

Most rows are not impossibilities. A **trade-off** has a known remedy whose cost we declined. An **unfixed defect** gives a wrong
result or misplaces funds, and has no argument that it must. The rows are in the order of the protocol's table.

| row | condition | kind |
| --- | --- | --- |
| 1 | Two payments use one plain lock | A trade-off: one registration pays both legs of a swap. The charge after a lost disk and the forwarder's loss after the restore of an abandoned fork are unfixed defects |
| 2 | The sender loses its decision | A trade-off for a prompt result |
| 3 | A copy holds an unsynced decision | A trade-off for one write per result |
| 4 | A forwarder loses a late settle | The bounded list is a trade-off. The lost detachment and the unacknowledged removal are unfixed defects |
| 5 | An invoice stays `accepted` | A trade-off that saves a ledger fee. The status is true |
| 6 | A hidden rollback | A trade-off until it is revealed: the ledger stays off the payment path. The delayed rebuild is one too. Results that stay wrong after a memory snapshot, and the stale channel that reveals nothing, are unfixed defects |
| 7 | The receiver's clock is ahead | An unfixed defect with a known design |
| 8 | A lost cancellation, then `settleinvoice` | A trade-off that protects the leg of a swap |
| 9 | A route visits its receiver twice, with two losses | An unfixed defect |
| 10 | A swap's leg expires | Unavoidable while the peer is down, and a trade-off for the bounded list. An unfixed defect for a closed channel or a late settle |
| 11 | A cheater on the route, or with the preimage | Unavoidable for a payee that misses the ledger. The plain lock is the trade-off of row 1 |
| 12 | A lost disk, and a peer that cheats or has lost its own | Unavoidable with one disk for each node |

## With honest nodes and intact disks

**Two payers of one plain lock.** A swap needs one registration to make every HTLC with that hash owed, on routes that the
registrant does not know. A second payment of the same invoice looks exactly like such a route. Only the payee's release separates
them, and an outage can withhold it past the expiry. The payer must then treat the HTLC as owed, because its own payer's deadline
is running. Any lock that tells the two payments apart also tells the legs of a swap apart. That is the attempt lock, which every
other invoice now has.

A force-close has the same effect as an outage. So has a restart, after which a retransmitted add waits for its next channel.

## With a lost disk

**A second payer after a restore.** A rebuild adopts adds without their onions, and holds one with a plain lock until its expiry,
because it may be the leg of a swap. The other payment's registration then makes it owed. After two restores, a forwarder can have
released an HTLC from one disk, and send its successor from an older one. If that becomes owed, the forwarder loses the amount.
One restore suffices if the copy holds the successor in an unsynced write that the original has lost. The copy cannot withdraw the
add, because a payee that claims to lack it may hold the signed proof.

**The sender loses its decision.** It reports `settled` after one local write. If that disk is lost before the settle leaves, and
the payee cannot register before the expiry, no record of the decision exists anywhere. The history equals one in which the
fulfill came too late, and there the lost period may have paid by a retry, so paying is unsafe. The only remedy is a second copy
of the decision before the report, that is, the peer's acknowledgement of the settle. The sender's result would then wait for a
peer that may be dead, on every payment. We kept the prompt result. A superseded process that cannot reach the ledger is in
the same position, because its disk is abandoned without its knowledge.

**A copy holds an unsynced decision to settle.** The copy cannot know whether its last write became durable. If it did, `settled` was
reported, and withdrawing the settle would make that false. That case is far likelier, so the copy pays, and only the status is withdrawn.
A second write before each result would avoid both, at twice the sender's write latency.

**A forwarder loses a late settle.** To pass it on, the restored node needs two facts: that the incoming HTLC was paid, and that
an unpaid outgoing one belongs to it. Circuit tags give the second fact exactly, which removed the cases of a plain lock, a looped
route and a changed delta. These remain:

- The upstream peer lists a bounded number of settles, and none if it has lost its own disk or the channel was closed
  cooperatively. An unbounded list would store every payment forever, and would still be lost with that peer's disk.
- If the lost period detached the outgoing HTLC, the newest proof looks the same as if it had settled it. The payee can say which,
  but a cheating payee would then be paid twice. Signing the list of detached HTLCs into every proof would close this case. It
  would also keep an entry in the proof for as long as an upstream peer stays silent, which is a free jam of the 4,096 entries.
- A backup can hold an unacknowledged removal, which the rebuild drops. If it was never sent, the lost period may have relayed a
  fulfill instead. The checker marks such HTLCs with `is_acknowledgement_lost`.
- An upstream peer that misses the dispute window submits no list of settles.

**An invoice stays `accepted`.** A payer's notice says that it will never pay a detached HTLC. A payer that has lost its disk cannot
say so: its lost period may have queued the late settle, and another backup may hold the decision. `accepted` is then still true.

**A receiver loses a cancellation.** After a missed grant, a restored node rejects the HTLC of an accepted invoice with an attempt
lock. It keeps one with a plain lock, because the lost period may have paid the other leg of a swap. `settleinvoice` then pays an invoice
that was reported `cancelled`. We prefer that to a lost leg. An application avoids it by never settling what it has cancelled.
A copy of a crashed node's files can also restore an unsynced `settleinvoice` that the original lost before it cancelled the invoice.
The copy cannot know whether that write became durable. `sablewire backup` holds only durable state.

**A route visits its receiver twice.** With a plain lock, a restored receiver takes the earlier HTLC for the leg of a swap, and settles
it. A second loss erases that decision, so it passes the settle on, and a later forwarder can keep the amount. This is rare, but not unavoidable.

**A swap's leg expires.** The restored node learns the preimage from the peer that it paid. A peer that is down can tell it nothing.
For a closed channel this is avoidable, as the table below shows.

**A rollback that nothing has revealed.** A machine that returns to a snapshot, with its memory or across a reboot, is bit for bit
a machine that has paused or crashed. Until a peer or the ledger says otherwise, the node must either report as usual, or
withhold results after every restart until every peer has answered. The previous design withheld, and one dead peer then blocked
results forever. Now it reports, and withdraws those failures and cancellations when the loss is revealed. Recording a counter on
the ledger at each write would reveal every rollback, but puts the ledger on the payment path.

With its memory, the process also believes that its channels are verified. It treats a retransmitted add as new, and refuses it if the
next peer is down, although the lost period has forwarded it. In the first 1,500 schedules, 210 resumed snapshots gave one such release,
and six schedules kept a wrong `failed`. Results are not withdrawn, because the process cannot tell when the snapshot was taken. Both
could be narrowed, and are not: a channel could return to unverified at each disconnection, which would delay refusals after every
network fault, and the ledger could compare heartbeat times, which reveals only a lost period that had a heartbeat.

A rollback can also drop a release, so that a registered lock makes the payment look `settled`, or drop a `settleinvoice`.
The campaign's swaps repeat that command, but only during a hidden rollback. A channel that was stale in the snapshot
attributes new evidence to the earlier loss, and so reveals nothing.

After the rollback is revealed, a rebuild waits for the expiry of each undecided outgoing HTLC that the lost period has removed, because a cheater
with a withheld signature can cause the same restart. A peer can force-close during that wait, although both nodes are honest.

**A receiver's clock is ahead of a restored sender's.** The sender knows no payment of its lost period, so the invoice's creation
time is its only evidence that an invoice is new. It distrusts that time for an hour if the invoice is from its future. A smaller
error cannot be seen. Reporting `outcome_unknown` for every failure, forever, is the only rule that needs no clock.

**Both ends lose their disks.** No copy of the newest proofs exists. The losses need not be simultaneous: a payee's copy can hold an
unsynced proof, whose payer then loses its disk, is rebuilt without that proof, and signs another with its sequence.

## With a cheater

**A cheater on the route** can keep what it is paid. It needs the opening for that, so an honest payee behind it that reaches the
ledger in time is paid by the registry. One that does not has no claim that the ledger could check.

**A cheater knows the preimage of a plain lock.** Its registration equals that of a swap's other leg.

**A cheater next to a lost disk** has the only copy of the channel's newest state, and can show an older one.

## How the checker's exceptions were narrowed

| exception | it excused | it now needs |
| --- | --- | --- |
| Lost decision, lost settle | Any loss after the add | A lost period that contains the report, the settle or the detachment |
| Second payer | Any two payers | Also a fault on that route or of the ledger around the expiry of one of its hops, a force-close that holds a hop, or a lost write while it was pending |
| Cheater with a plain lock | Any cheater in the network | That cheater's registration of the lock, or its own payment with it |
| Misled route | Any payment with the same lock, and any restored node with a cheating peer anywhere | An unreliable channel on the route that the onions give |
| Both ends lose their disks | Everything that the two nodes did | An HTLC of their common channel that was not removed in the surviving proof. The same holds after a payout by stale evidence alone. Invoices of those nodes may also be `settled`, `accepted` or unknown without a recorded HTLC |
| Registration of a cancelled hold | Any action on the invoice while the rollback was hidden | The registration itself was sent while it was hidden |
| `accepted` at the end | Any detached HTLC | A lost disk or a cheater on the route |

The checker remains wider than the table in one place. It does not record every HTLC of an unreliable channel, so it accepts `settled`
without a paid HTLC, `accepted` and `outcome_unknown` for any invoice of a node that has such a channel.

## Which limits are avoidable

These limits are trade-offs or unbuilt designs, not impossibilities:

| limit | design that would remove or narrow it |
| --- | --- |
| Second payer after a forwarder's lost disk | Relay an orphan's fulfill to the incoming HTLC that its tag names, and register only at the usual timeout |
| Lost decision of a superseded sender | Without a lease, withhold `settled` until the peer acknowledges the settle. Only decisions under the lease would remain |
| Unsynced decision | A second write before each result |
| Lost detachment | The payer attaches a MAC to the removal, and the payee returns it with the tag. The ledger already applies one late settle for each id |
| Unacknowledged removal in a backup, a forwarder's loss after two restores, a receiver that is visited twice | None is known, and there is no argument that none exists |
| `accepted` for good | A ledger transaction that voids the late settle, for a fee |
| Lost cancellation | Reject restored HTLCs with a plain lock too, at the cost of a swap's incoming leg |
| Swap leg on a closed channel | Send the received settles over the peer connection, as the queries for detached HTLCs are |
| Memory snapshot | Treat a forward step of the wall clock as a start: channels unverified, results provisional |
| Receiver's clock ahead | Put the receiver's last heartbeat tick in the invoice, and compare it with the tick at which the lost period ended |

## Outside promises 7 and 8

A payer that misses the dispute window is paid out by its peer's evidence. An add that never reached that peer is not in it, so
its upfront fee stays with the payer, which books it as `surplus_msat`. The peer did no work for that add.
