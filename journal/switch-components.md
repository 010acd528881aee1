# The switch as components

## Problem

The first switch was one struct, with 29 files of methods that could each change any field. States were combinations of
flags. A wait could be a timer, a deadline, a deferred list or a flag, and the decision to pay, fail or wait was made in several
places. Each rare failure of the campaign had added a rule, and those rules caused the next failures.

## Options

| option | verdict |
| --- | --- |
| Move the methods into modules step by step | Rejected on paper. The flags were the problem, and the new lock and recovery rules change most of them |
| Components that exchange events through a queue | Rejected on paper. One add touches the link, the gate, the circuits and the books in one durable record, so the queue would only hide a call |
| Components with private state, and a thin router that calls them | Chosen, as a rewrite |

## Result

`link`, `circuit`, `invoices`, `payments`, `recovery`, `gate` and `books` own their state, and `switch/` routes between them.

- **One decision.** `resolve` is a pure function of a few enums. The model check calls it.
- **One way to wait.** A `Task` names an object, and runs at a time, at a tick or when woken. Running it means "do what the state
  requires", so a spurious wake is harmless, and a start only wakes everything. No timer is stored.
- **Storage.** Channels log events, because a proof is large. Every other record is logged whole when it changes, so its replay
  has no logic.

## What went wrong

The first campaign failed 9 of 1,000 schedules, and the next 19 of 8,000. The causes were a late settle that was not booked
without its record, a fulfill that was forgotten after a wait, an orphan of a looped route that was paid before every channel was
verified, a new node's verification that was not durable, and two faults of the checker.

The model check then found three losses that 16,000 schedules had not. They are in `crates/sim/tests/sim/model_traces.rs`.
A review by a model that had not written the code found three more, none of which the campaign generates:

| fault | also in 0.1.0 | fix |
| --- | --- | --- |
| A payer that feigns its peer's data loss could remove an accepted swap | yes | Every unanswered HTLC counts as exposed |
| A settle that came too late released a swap leg that was owed | yes | It releases nothing. The expiry decides |
| A peer could cause quadratic work with orphans of one lock | not examined | One index for each direction |

A review of the checker then narrowed its exceptions, and added rollbacks to more schedules. Of 500,000 schedules, 222 failed, nearly
all for a receiver that kept a wrong status after a rollback had shown. Such a status is now marked in its record and withdrawn.
Two of the next 1,500,000 did not drain: a heartbeat request survived its connection, and its answer made the new session ready
before it had subscribed.

Two of the next 3,000,000 lost funds. On a route that crossed a restored node twice, the settle of the first pass paid the orphan
of the second, once the unpaid incoming orphan between them had gone. A bound of one expiry delta replaced both the search for that
orphan and the wait for every channel.

Three of the next 3,000,000 left a payment with a forwarder. In two, a backup held a signed settle that a later, empty disk had
superseded. A rebuild now repeats such a settle, as a payout did. In the third a cheater on the route registered in time for the
first hop alone, and the checker's exception had been narrowed too far.

## Speed

A hub lost 15% of its rate ([figures](../docs/performance.md)) at nearly the same CPU per forward, so the driver thread is the limit.
We first blamed an incremental build, but a full build was as slow. A profile of the incremental one showed no single cause: HTLC
look-ups took 5.3% of that thread, other B-tree searches 4.3%, and sorting 3.1%. HTLCs are now in hash maps, and repeated changes
and deadlines are skipped. The effect of that has not been measured.

## Directories by owner

The components kept their fields private, but the 317 methods that joined them shared one directory, and 28 of its 32 files formed one call cycle.
Each concern now has a directory with its state and its methods. A method that no other directory calls is invisible to them, which leaves 153.
The forwarding path calls `sending::handle_attempt_failure` and four such functions in place of its inline arms for payments and invoices.

A type for each directory, with the others passed as arguments, was the alternative (reasoned). One settle changes a circuit, a link, an invoice and the
accounts, so most functions would take all of them. The cycle between `forwarding`, `resolution` and `recovery` therefore remains, and `recovery` alone
exports 56 methods.

The move was made by a script, and checked by the digest of every node's WAL records: campaign seeds 0 to 2,999 gave the same digests before and after.
