# K246: after a ledger outage, `max_forward_expiry_ticks` refused default payments

**Found by** a model tester, on real processes (`protocol/outage_expiry_exceeds_forward_limit.py`). It is a regression of [K95](K95.md).

**Symptom.** For 30 s after the ledger's return, payments through a restarted forwarder failed with `expiry_out_of_range`.

**Cause.** Senders add the downtime to their expiries. The forwarder added it to its limit too, but kept it only in memory. Its 30 s also ended
before those of a sender that had reconnected later.

**Fix.** A node stores the wall time of tick 0, which advances by each downtime. The first heartbeat of a process shows the difference, and it is
stored again once the allowance has ended. The allowance lasts 60 s. A retry with a shorter expiry was rejected: it costs an upfront fee, and
a payment with a given route has none.

**Test.** `forward_expiry_limit_admits_default_payments_after_an_outage` in the simulator. It fails without the fix.

**Cost.** One entry in storage format 4. A node that was down during an outage, or whose clock stepped forward meanwhile, raises its limit for 60 s
after its start. One that starts from an empty disk cannot know the downtime.

The remainder has the expected failure `expiry_limit_of_an_empty_disk_admits_default_payments_after_an_outage`, in the simulator.
