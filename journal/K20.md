# K20: a payment was `settled`, and was not made

**Found by** a model tester, on real processes (`recovery/reproduce.py lost_decision`).

**Symptom.** A sender reported `settled`, and lost its disk while the settle waited for `settle_delay_ms`. The route was down until the expiry.

**Cause.** The report followed one local write, so the only copy of the decision was on the disk that was lost.

**Fix.** The payment stays `pending`, with its preimage, until the peer has acknowledged the settle, the ledger has it, or a registration
precedes the last hop's expiry. A later registration does not suffice, because a forwarder that has forgotten the fulfill can release. The settle leaves
without a delay, followed by a ping. [K22](K22.md) shares the change.

**Tests.** The simulator's module `own_settles`. The checker's exception remains only for a route on which a cheater has both released and registered.
Directed tests that stalled a settle after the report now stall it after the decision. The new tests were not run without the fix.

**Failed attempt.** The first version gave `outcome_unknown` with intact disks when a payout brought back a settled HTLC. The campaign showed that in 126 of 150,000 seeds.

**Cost.** Two more writes at the sender, one at its peer, and a round trip to that peer, for each payment. The ping tells the peer that its payer is the sender.
A silent peer costs the sender a registration. If that is too late, the payment is `pending` until the peer returns or the channel is closed.
Storage format 4 has two more kinds of entry.

**Measured.** `benchmark hub --hub-cores 0-5 --peer-cores 8-31`, three alternating runs on one 32-core machine. It covers every fix up to `497bc56`, not this one alone.

| median and range | `2e94297` | `497bc56` |
| --- | --- | --- |
| Forwards per second | 88,446 (82,684 to 92,077) | 65,837 (63,287 to 71,543) |
| Hub CPU per forward | 54.2 µs (54.0 to 57.2) | 62.3 µs (59.0 to 64.0) |
