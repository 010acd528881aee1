# K150: `random-faults` fails its audit on an overloaded machine

**Found by** a model tester: `experiment random-faults --seed 4203 --host-daemon --host-fault-interval-ms 7000`, confined to 2 cores.

**Method.** 18 runs of a release build of `86c93d4`, with 60 to 200 nodes and 200 to 600 faults, each on 1 or 2 cores, all but one on tmpfs.
All violated promise 2. An observer read every node's `/v1/htlcs` and `/v1/getinfo` every 2 s, which gives each payment's route and
each node's stale periods. Five more runs ended early, because their restarted daemons, on one disk, took over 10 s to listen.

**Common cause.** The generator spaces the disk losses of two peers by 1.5 s, and the audit allowed 1 s for a restart. On one core, 200 nodes
needed a median of 3 to 5 s and up to 30 s until their API answered. Some pairs had no session for 55 s.

| violation | count | cause |
| --- | --- | --- |
| `outcome_unknown` | 15,068 rows in 11 runs, excused or not | Every sender had lost its disk. 15,052 invoices can predate the observed end of its stale period, and for one that end was not observed. **The audit's estimate was wrong.** The other 15 are K271 |
| An unpaid invoice stays `accepted` | 174 in those runs | K24. In each, the sender (82) or a forwarder (92) lost its disk after the row's start |
| `settled` at the sender, `accepted` at an intact receiver, whose balance lacks the amount | 15 | K20. Each sender lost its disk 9 to 40 s after its report. The first hop still held the fulfilled HTLC afterwards in 14, and lost its own disk in one |
| The same, with an intact sender | 2 | K32. Two adjacent forwarders lost their disks at 10.8 and 16.5 s, with no session between |
| A node lacks 0.68 or 11.8 billion msat | 2 in 18 runs | K32. Its peer lost its disk 6.1 or 9.4 s apart from it, and neither log shows a rebuild of their channel |
| A close for `ProtocolViolation` | 1, in the tester's run only | K32, by its schedule: both ends lost their disks, and one then restored its copy. Two nodes with such faults give the same close: "the header of proof 8 does not follow from its adds and removals" |
| No drain | 1, in the tester's run only | Not repeated, and its records are gone. K270 has that symptom |

Late failures are in [K3](K3.md).

**Fix of the audit.** The launcher records in `run.json` when it replaced each disk, and when the node was next synced and not stale. Only
those periods excuse `outcome_unknown`. On an idle machine they are shorter than the estimate. Their end is the node's own report, and the
experiment's figures still show a slow recovery. Simulations and older records keep the estimate. K20, K24, K32 and K271 still fail the audit, as they should.

**Tests.** `a_measured_stale_period_replaces_the_scheduled_one`, and an assertion in `every_fault_of_a_forwarder_keeps_exact_balances`. They
need the new field, so they were not run without the fix. Two overloaded runs of a debug build had 20 and 16 rows that the estimate
rejects. The audit reported none of them, and still failed for 3 and 4 invoices that stayed `accepted`.

**New and open.**

- K270. Both ends lose their disks and make further, smaller payments, and one restores a backup from before the loss. Every reconnection
  then ends with "the peer's proof contradicts an earlier one", and the channel is never closed. It showed in 4 of 4 runs of two nodes, and not if one kept its disk.
- K271. For an hour after a lost disk, a payment of a new invoice can end as `outcome_unknown`. All 15 had several attempts and took over 17 s.
  By reading, a retry finds the receiver holding the expired attempt, and `may_predate_with_skew` takes that for a forgotten payment.

**Review.** A model reviewer found that a node which stays stale excused itself. A measured period now counts only within the scheduled one,
plus 60 s in a run with `node_overloaded` (`node_that_stays_stale_does_not_excuse_itself`). The overloaded runs were not repeated with that bound.

A second review found that one such row anywhere in the run granted the 60 s, and that a period without an end was no violation. The sender or a peer must now
shed load between the creation of the row's invoice and its result, and a node that is stale 10 s after the drain fails the audit
(`unfinished_stale_period_is_a_violation`). The overloaded runs were not repeated with this rule either.
