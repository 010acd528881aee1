# Review of the checker changes and of recovery from a data loss

A wrong fault test may be replaced only by one as strict. A model that wrote none of the changes read every change to
`crates/sim/src/checker`, and the changes to the switch and the ledger from 1720075 to 99ebf52.

## Checker changes

| commit | change | was the old rule wrong? | strictness for honest nodes |
| --- | --- | --- | --- |
| fb7868f | The expected payout follows the evidence in the blocks | Yes: a node can lose its disk after submitting | Looser, since outdated evidence defined its own expectation. **Tightened:** unless an end lost data, the evidence must reach the payee's stored proof |
| fb7868f | A diverged disk may send any proof | Yes: a backup can hold an undelivered proof | Too loose; narrowed by 5f33f61 |
| fb7868f, 96d63fa | A cheater may release early. A fulfill to a cheater may name an unrecorded HTLC | Yes: forged adds are not recorded | Equal between honest nodes |
| 96d63fa | A cheater anywhere waives exact accounting and the receiver's report for every node | Partly: it also hid amounts that the switch did not book | Too loose. **Tightened:** only the cheater's peers may have a surplus, and an unreported receipt needs a registered hash |
| 96d63fa, 5ae4fb4 | The drain commits first. An onion is identified by its MAC. Payments are summed by hash | Yes | Equal, except that two payments of one invoice are compared as a sum |
| 024ada3 | A paid, unseen add counts as upfront fees | **No:** the switch was wrong | Looser. b11bf00 restored the rule and fixed the switch |
| b1912b9 | A cheater's update is recorded only if it extends the history | Yes | Unchanged. The check of the forward history is new |
| 5f33f61 | Lost histories are kept, and the payee's stored proof selects one | Yes: a lost update can still be in transit | Equal: a fork needs a data loss, and every history passed the same checks |
| 5f33f61 | Only proofs seen on the diverged disk are exempt | Yes | Stricter before the rebuild, but the exemption never ended. **Tightened:** after the rebuild it covers only evidence, and no update or balance |
| b11bf00 | Undelivered updates are compared with their onions | Yes: two attempts can have one header | Stricter |
| b11bf00 | A cheater's proof may go back to its forgery | Yes | Unchanged |
| b11bf00 | An add with an invalid onion counts as a forward | New behaviour | Equal: the sum is still exact |
| 8ded6f4 | The first of two final proofs selects the history | Yes | Equal: the balance is still exact. The ledger keeps the first only per submitter, so two submitters could cause a false alarm |
| 8ded6f4 | A release is not early if another HTLC carries its onion | Yes | Too loose, since the release of that other HTLC was unchecked. **Tightened:** only for a cheating payer, and the last carrier's release is checked |

Seeds 0 to 19,999 pass with the tightened checker and the fixes below.

The largest exemption is original: after a data loss, a node's reports, totals and durability are unchecked for the rest of
the schedule. Its balances and circuits are still checked. No schedule combines a cheater with a data loss. The first two
bugs below were in those two gaps.

## Checker changes of 6ccefbb

Another model, which did not write this commit, read its three rules. It did not replay the six seeds.

| change | was the old rule wrong? | strictness for honest nodes |
| --- | --- | --- |
| A deadline applies only to an HTLC with a next hop | Yes: only forwards get a deadline, but after a data loss a held final HTLC could inherit one by its id and expiry | Equal: a forward that reuses the id gets its own deadline |
| A forked final proof that transfers more settles the HTLCs that it omits | Yes: `compute_payouts` pays the proof of the greater value, not of the higher sequence | Equal. `transferred` never falls within one history, so the rule needs a data loss. The balance is still exact, and the circuit check sees these HTLCs as paid. A fork that also omits an expired HTLC could cause a false alarm |
| The HTLCs that carry a cheater's onion are sought on all its channels to the payee | Yes: the payee may forward the copy on one channel and release the original on another | **Stricter in one case, looser in another.** The release of a copy on a parallel channel was unchecked and is now checked. But any unreleased copy defers the check, even one that the payee never stored, that has expired, or that has another hash or a lower amount |

That last gap existed within one channel, and now extends to parallel ones. It needs a cheating payer. It is **open**: to close
it, `find_unbacked_onion` should count only the copies that were paid, or that the payee has stored and could claim for the
successor.

## Bugs

Each was found by reading, and shown by a failing test before its fix.

| bug | fix |
| --- | --- |
| A restored sender reported a **paid payment as failed**, and so allowed it to be paid again. The ledger's expiry statement only had to precede the peer's `Reestablish`, or the peer had force-closed | The failure waits for the peer or for its final state. That state now has the sequence of the node's own proof, which proves the loss |
| A peer could confirm a stale disk, route payments, and only then show the proof of the loss. The rebuild dropped the new HTLCs without payment | A confirmed channel accepts no rebuild that omits an exposed incoming HTLC or a claimable outgoing one |
| `unmatched_settles` grew by 149 durable bytes per settle without limit, while any channel was unconfirmed. A peer chooses which of its adds count as retransmitted | At most 4,096 per incoming channel |
| A false claim of a loss disabled an invoice of any amount with a 1 msat HTLC of its hash | The HTLC must cover the invoice |

The first fix costs time. After any restart, an expired payment stays pending until its first peer returns or the channel
closes. Correcting the report afterwards was rejected, because the application may already have paid again.

## Directed tests

`data_loss.rs`, `data_loss_claims.rs` and `reports.rs` cover the new rules without seed numbers. Ten rules were disabled one
at a time, and each time the rule's test failed. Two of the ten became planted bugs: the campaign catches unlisted upfront
fees at seed 73 and unlisted settles at seed 1509. A partial search did not catch an ignored final release.

## Open findings

- A restart clears `is_confirmed`. A peer that withheld the proof of a real loss can still use it against the HTLCs that are
  pending across a later restart.
- The ledger keeps a final state of up to about 260 KB per side for ever, for a flat fee. Per byte that is about 100 times
  cheaper than a registration. A fee per entry would also charge an honest node whose peer withholds acknowledgements.
- If the peer force-closed and the lost period held only receipts, nothing proves the loss. The surplus is booked as success
  fees, and the invoices stay open.
- A restored payment can still be reported as failed if its first attempt's channel shows no loss, and a lost retry on
  another channel was paid.
- A false claim sets `has_lost_data` for good, after which unforwarded amounts are not booked as income.
- While any channel is unconfirmed, a retransmitted add with an invalid onion is held until one tick before its expiry.
- An invalid onion protects only against an honest payee. One that knows the preimage can register it.
- Pairing needs the current fee and expiry delta. After a policy change the forward is paid through the registry, close to
  its expiry. A test shows that nothing is lost.
- A last forwarder that has the invoice can read the receiver's onion layer and forge the receiver's failure. It cannot
  obtain the preimage that way. A second invoice for one hash has the same secret.

No panic on a peer's values was found in the changed code.

## Model

The model lacked two rules of the switch: a sender reads the peer's final release, and a failed forward is kept until the
payout. Adding them removed one exception from "reports match payouts", and raised the state count from 2.9 to 6.0 million.

## Changes after the reviews

A copied onion now backs a successor only if its HTLC is stored, claimable, and has that hash, a later expiry and the amount. A retry
from before the start waits for every channel to be confirmed, for up to 5 s. A payout whose payer shows a newer acknowledgement than
the disk counts as a data loss. The other open findings stand.

## Reports after a data loss

A third model, which had written none of the code, added the status rules of `checker/reports.rs` and four kinds of schedule. The
old data-loss schedules rarely hide a loss, because with 40 payments and a backup seconds old some channel shows it at once. The new
ones take the backup within a round trip of a payment's start and silence a neighbor. Before any fix, 19 of the first 500 failed, five
of them with a paid payment reported as failed. Odd seeds run the new kinds, and earlier regression seeds keep their kinds.

| bug | found by | fix |
| --- | --- | --- |
| **Loss:** a stale payer's final proof revived an HTLC that the payee had released, and the ledger paid it | Reading | It does not count if the payee's proof has removed it |
| **Loss:** a restored forwarder credited a registered HTLC that it had released, and paid the failed successor | Reading | The credit waits for the peer, or for its final state, which now has the rank of the release |
| **Loss:** a restored receiver released an HTLC that it had registered | Seed 20019234 | Ask the registry first |
| **Loss:** a restored sender paid two attempts, because a registry answer preceded the retransmitted release | Seed 20190299 | Wait for a release that the `Reestablish` shows |
| A paid retry was `failed` after a silence of over 5 s, an expired first attempt, or a close during the outage | Known; reading | Wait for every channel, without a timeout |
| A backup revived a `failed` payment, by a new attempt or a late fulfill | Seeds 557, 20112828 | No new attempt after a start, and no settle after the expiry |
| A released payment, or invoice, was `settled` on a registration | Seeds 20003841, 20129492, 20283650 | Wait for the channel. A rebuild marks the HTLC as lapsed |
| A paid invoice was `cancelled`, also on an intact node that missed the dispute window | Reading; seed 189 | Report only at the removal or the payout, and always reconcile the payout |
| A paid invoice stayed `open` | Seeds 917, 20008011, 20117273 | Settle it, or mark it unknown |
| The sender paid and the receiver got nothing, with closes but no lost disk | Seeds 1010579, 20189349 | A late settle overrides a release on the ledger, a successor is kept until the payout, and an unreleased failure is queried |
| The same after any claim of a loss, which suppressed late settles | Reading | Sign them anyway |

The reviewer advised that last fix as harmless, because the ledger pays only the greater proof. That was wrong: it widened the second
bug. The deferred credit then never ended after a forgotten cooperative close, and deriving "this channel is stale" from two older
flags let a cheater hide a payment from an intact node (seed 21460270). The campaign found both.

The fixes cost availability after every restart. A payment that was between attempts fails, and only once every peer has answered or
its channel is paid out. Applying the rules only after `restore` was rejected, because a reverted disk image gives no such signal.

| seeds | violations |
| --- | ---: |
| 600,000 from 20,100,000 | 62 |
| 1,500,000 from 21,000,000 | 4, of which 2 in the checker |
| 3,000,000 from 23,000,000 | 6: one fixed, one in the checker, three that widened an exception, and one open |

In seed 25128834 the payer had lost its disk and reused a sequence. The payee then restored a backup with the first proof of that
sequence, while the payer restarted and forgot its acknowledgements. The payer took that proof as superseding its five later ones.
Each sent update now stores the acknowledged sequence, for 8 bytes and no further write. A directed test loses two payments without it.

Seed 25233176 shows a receiver that reveals a preimage after a forgotten release. Waiting for the peer would prevent it, but a silent
peer could then keep a restarted swap service from claiming its HTLC.

### Rules that claimed too much

"A settled payment has paid its receiver" is promised only among nodes that keep their disks and channels. It is now checked in every
schedule, with the exceptions in [testing.md](../docs/testing.md#statuses), each of which came from a failing seed or test. Three are
losses to an honest receiver that remain: that seed, a lost decision to settle, and a settle that a forwarder sees only in a payout. Acting on the peer's
list before the payout would trust unverified data.

Three older rules changed.

| change | why the rule was wrong |
| --- | --- |
| A forked final proof is valued separately from the payee's | The ledger pays the greater one, not the settles of both |
| A node that lost its disk may reuse sequences and lose forwards on a channel to a cheater | The cheater can hide that history. No earlier schedule had such a node |
| With a cheater present, a node that lost its disk may forward an onion twice | It lost the replay tags |

### Code without a finding

Commit e1a8283 changes no behaviour. It renumbers two stored `ForwardError` variants, which is harmless only because no format is
released. `find_unbacked_onion` is sound: a copy that is stored, unreleased, large enough and expires later is paid by any registration
that pays the successor. It sees only releases. A wrongly accepted removal is left to the check of funds.

## Review of 2088592 to 4f44c25

A fourth model, which wrote none of it, read each change to the checker, the campaign, their tests and `checks/promises`.

| change | was the old rule wrong? | strictness |
| --- | --- | --- |
| A forked final proof is valued separately | Yes | Equal: the balance is still exact |
| A restored node may contradict itself towards a cheater | Yes | Equal in every older kind of schedule. The resulting loss is now in the manual |
| With a cheater present, a restored node may repeat an onion | Yes | **Tightened:** only copies paid to the same forwarder count |
| An intact receiver may report a paid invoice as unknown if any node lost data or cheats | **No** | Looser. **Tightened** to the older exception, plus a partly paid HTLC |
| The release of a reused id is unchecked on a cheater's channel | Only if the cheater lost its disk | Looser. **Tightened** to that case |
| Odd seeds run new kinds | No | It replaced some of the 300 tested schedules. **Restored** beside the new ones |
| "A settled payment is paid" | New | **Tightened:** a failed attempt excused a paid one, and an exception at one hop ended the check of later hops |
| The lost-retry test moved | No | Stricter: it adds a silence of 60 s |
| 95c17ab changes the set-up of `repeated_payment_of_a_lost_invoice_is_not_income` | Yes: it relied on the forgotten acknowledgements | Equal: the same assertions require the retransmitted settle |
| `self_test.py` accepts a failing record | It refused a usable input | Equal: a mutation must cause a new violation, and `check.py` still fails that record |
| `unknown_channel` refusals count for no outgoing channel | Yes: the manual says so | Equal: the total and the incoming channel still count them |
| The harness waits for replicas to join, instead of 4 s | Yes: the next fault could remove the majority | A rejoin may now take 60 s. No promise bounds it |
| Faults before the first payment extend no deadline | Yes | Stricter |

Seeds 26,000,000 to 26,002,999 and the directed tests pass with these rules. That is too few to exclude a rare false alarm, and the
planted bugs were not run again.

One exception lies inside promise 7: "the receiver has another payment of that hash". The campaign's atomicity rule would catch it, but no
schedule pays one invoice from two senders. The findings in the switch at 4f44c25:

| finding | disks | evidence |
| --- | --- | --- |
| **Loss:** the second payer of a registered invoice pays a forwarder whose release is delayed past the expiry | Kept | Test |
| **Hang:** after a restart, a payee announces a release, withholds it and registers. The payment stays pending | Kept | Test |
| A peer's overpayment at a close disables every open invoice up to that amount from before the last start | Kept | Reading |
| After any reconnection, an add for a pruned invoice with a registered hash is claimed | Kept | Reading |
| Cancelling a restored hold releases it without asking the registry | Lost | Reading |

## Review of the switch rewrite, 5a43252 to 6cd66c1

A model that wrote none of the changes read those to the checker, the campaign, the audit, the model's properties, `checks/promises`
and the existing tests, and spot-checked [the simulator tests](switch-test-review.md). It built and ran nothing. Bold verdicts were open
at 6cd66c1. "Row" means a row of [Limits](../docs/protocol.md#limits).

### Checker

| change | verdict |
| --- | --- |
| Atomicity applies with closes and long outages. Success fees are exact. A late settle must pay an unpaid HTLC | Stricter |
| A data loss no longer excuses `cancelled` becoming `settled`. An unknown outcome needs the node's own loss | Stricter |
| An unpaid invoice may stay `accepted` | Looser, with intact disks too, but the status is true and follows from the design: its preimage is revealed and its HTLC detached |
| A lost decision to settle, and a lost late settle | Within their rows. The checker lacks the row's case of a lost detachment |
| A second payer of a plain lock | **Wider than its row:** two payments of one intact sender count, and so does a late registration |
| A hidden rollback | **Wider than its row:** it outlasts the revelation, ends only on the switch's own alert, and excuses a paid `open` invoice and a payment that is paid twice |
| A postdated invoice | **Wider than its row:** it covers every invoice after the sender's first recovery, with no clock error |
| A cheater on the route excuses any hop | **Looser:** a cheater further downstream used to need a timely registration |
| A partly paid HTLC, and a registration by a cheater outside the route | As in the release, but **their rows are gone** |
| An add that the payout omits pays no upfront fee | **Looser, with intact disks, and without a row.** It should need a missed dispute window or a lost disk |
| `surplus_msat` counts as income | **Looser:** it is not recomputed, so a receipt that is booked as surplus passes |

### Campaign

| fault | release | now | verdict |
| --- | --- | --- | --- |
| Closes with intact disks | 16.7% of schedules | 21.9% | More frequent |
| Long outages | 8.3% | 18.8% | Stronger: also with closes and missed dispute windows, but never with a data loss |
| Data loss | 37.5% | 40.6% | More frequent |
| Cheaters | 21.9% | 21.9% | Equal |
| A stale disk that the start cannot detect | Every stale disk | At most half of those in 12.5% of schedules | **Rarer,** and never with a cheater or at both ends |
| Onion replay | Any payment | Plain locks, about 28% of payments | **Weaker** |
| Second copies, shared invoices, cancellations, late settles, backward clock steps | No generator | Generated | New. The clock step makes each other random fault 7% rarer |
| Planted bugs | 23 | 4 match the source | **The script cannot run** |

### Audit, model and tests

| change | verdict |
| --- | --- |
| The audit compares both ends and exact balances after long outages | Stricter |
| It accepts an unknown outcome if only the sender lost its disk. Two test expectations follow | Looser, as the design requires: a stale sender never answers `failed` for an older invoice |
| It accepts `surplus_msat` after a long outage | **Unbounded and untested,** and the sum of upfront fees omits it |
| The model checks every hop or none with closes, and adds rollbacks and two payers | Stricter. Its only exception with honest nodes and intact disks is the second payer of a plain lock |
| With a cheater, a paid receiver need not report `settled`, and a sender's `settled` may be unpaid | **Looser, without a row** |
| The model bounds the faults of each configuration | Narrower: no four-node check has every crash and every close. **The mutant that sends before its write is gone** |
| Larger capacities, an earlier refusal of an empty ledger, retention by running time, sessions by instance | Equal: each follows a change of behaviour |
| `checks/promises` | Stricter: channel states at every checkpoint, expected statuses, and the outage checks |

### Finding in the switch

The payments that failed during a hidden rollback are listed only in memory. If the node restarts before a peer reveals the loss, a paid
payment stays `failed`. The wide exception for hidden rollbacks keeps the campaign from finding this.

## Review of the follow-up, 6cd66c1 to a1b6845

A model that wrote none of the changes read those to the checker, the campaign, the planted bugs, the audit, the model, `checks` and the
existing tests, and those to the checks of `checks/promises` since 5a43252. It built nothing and ran no test. Bold verdicts were open at
a1b6845. It found no check that can no longer fail, and no new exception to promises 7 and 8 with honest nodes and intact disks.

### Requests of the previous review

| request | verdict |
| --- | --- |
| A second payer, a postdated invoice, a downstream cheater, a partly paid HTLC, the rows for cheaters | Met |
| Hidden rollbacks in every schedule with a data loss, a data loss with long outages, onion replay | Met |
| A failure during a hidden rollback, followed by a restart | The directed test now includes the restart |
| Planted bugs | Met: each of the 30 patterns matches the source once. **The limit rose from 20,000 to 100,000 seeds** |
| The exception for a hidden rollback | Mostly met: a final payment status and a double payment are checked. **It still ends only on the switch's own alert,** so a paid plain-lock invoice can stay `open` or `cancelled` if the switch ignores the evidence |
| An add that the payout omits | Now in Limits, but **wider, with intact disks:** any schedule that allows long outages excuses every payer. It should need that payer's missed dispute window |
| `surplus_msat` in the checker | Met for receipts: `received_msat` must cover the settled invoices |
| `surplus_msat` in the audit | The sum of upfront fees now includes it. **No audit test sets it** |
| The model's mutant that sends before its write | **Not met.** Only the simulator's planted bug covers that order |

### New changes

| change | verdict |
| --- | --- |
| A forwarder that lost its disk may keep a payment whose successor is detached | **Wider than its row:** the detachment need not be in the lost period. One before the backup, or by the restored node, counts too. It should lie between the backup and the loss |
| A hold that the lost period cancelled may be registered and reported `settled` | Within its row. An unpaid invoice must not end `settled` |
| An unpaid, revealed invoice may stay `accepted` if its payer lost its disk | Needed, and not a final status |
| An upstream HTLC may be released once the payout omits its successor | Needed: no submitted evidence has the add, and "no loss" still applies |
| The model replaces an assumption on queued claims with two rules and their mutants | Stricter |
| `checks/promises`: an invoice may return from `accepted` to `open` | The transition is in the protocol, and final statuses are still checked. **Wider than needed, with intact disks:** the payment's class stands for the reveal, so a hold that was never settled may reopen too. It should need a successful settle request. No self-test covers the boundary |
| `checks/promises`: such an invoice may stay `accepted` | Needs a close or a disk loss on the route. It shares that condition for the reveal |
| `checks/promises`: holds across a forwarder's disk loss, `is_stale`, paid `open` invoices | Stricter |
| Overlapping balance samples are not compared. A hub is paused before its kill. The upgrade's holds start before its load | Equal: the fault and the upgrade still meet the same pending HTLCs |
| The retention test | **Weaker:** it no longer starts a history file while the clock is ahead, so it covers only retention at a start |
| Admission tests add demand, and double a balance | They follow the new reserve. The case of a balance equal to the cap is gone |
| Routing penalties, transfer receipts, second copies, rollback detection, format 2 | Equal or stricter: each follows a change of behaviour |

## Review of `a1b6845` to `f573d11`

By a model that wrote none of it, from reading only. No exception applies with honest nodes and intact disks. The exception for a
cheater's late registration was wider than its case, and now requires a released successor. In the switch, an orphan's settle had
lost its bound by the next pass, and a repeated settle was matched without its amount. Both are fixed. Those three edits, and the
new expectation of `abandoned_removal_causes_no_force_close`, have had no review. The model check lacks the bound by the delta.
