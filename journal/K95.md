# K95: a node without its ledger connection froze its tick

**Found by** a model tester, on real processes (`protocol/ledger_outage_stops_payments.py`, `protocol/settle_after_deadline.py`,
`protocol/frozen_tick_forwards_expired_htlc.py`).

**Symptom.** While the ledger ran on, the node's payments failed after about 120 ticks and its forwards after about 270. It revealed
preimages and forwarded HTLCs after their expiry, and reported `is_synced`.

**Cause.** A disconnection stopped the tick estimate, which is right only if the ledger has stopped.

**Fix.** A disconnected node has a lower bound, which stops, and an upper bound, which runs on.

| Decision | Bound |
| --- | --- |
| Revealing a preimage | Upper, with 503. The answer 409 needs the lower one |
| The minimum expiry of an outgoing HTLC, the upfront fee demanded, admission, `hold_deadline_ms` | Upper |
| Accepting an HTLC for an invoice, the limit of 2,500 ticks, claims, pruning | Lower |
| An own default expiry, `max_forward_expiry_ticks` | Upper, plus the ledger's downtime for 30 s after a reconnection, or [60 s](K246.md) |

`is_synced` is false from the disconnection until the next heartbeat.

The first design used the lower bound for a forward's minimum expiry, so that a node that reconnects late to a restarted ledger refuses
nothing. It still forwards expired HTLCs, and was not built. The last row serves that node instead.

**Tests.** `ledger_outages` in the simulator. All four fail without the fix. `long_dispute_window_does_not_extend_a_heartbeat` read
`is_synced` at ticks 900 and 1,300 of a partition, and now checks whether a payment settles at those ticks.

**Cost.** Around an outage, default expiries are up to 1,008 ticks longer, and the upfront fee grows with a lifetime above 300 ticks.
A node that stays cut off for over 30 s after a stopped ledger has returned counts the downtime as ticks. If that exceeds an
HTLC's lifetime, it refuses the forward or withholds the preimage until it reconnects. It cannot tell that from a real expiry.

The reproduction counted failures only while `is_synced`, so it would now pass vacuously. With
[reproduction-changes.patch](reproduction-changes.patch) it counts all of them.

The remainder has the expected failure `node_that_stays_cut_off_after_a_ledger_outage_forwards_default_payments`, in the simulator.
