# K247: a payment with a valid `expiry_tick` failed while the ledger was stopped

**Found by** a model tester, on real processes (`protocol/outage_expiry_exceeds_forward_limit.py --explicit-expiry`). It is a regression of
[K95](K95.md).

**Symptom.** After an outage longer than the requested lifetime, the payment failed with `expiry_out_of_range`.

**Cause.** An expiry between the two bounds of the tick was treated as a passed one.

**Fix.** Such an expiry is undecided. The sender waits for its next heartbeat, and 500 ms more for the other nodes to reconnect. A forwarder answers
`node_unavailable`, which senders route around or retry. Sending the HTLC anyway would gain nothing, because a disconnected receiver must
withhold its preimage: it sees the same events whether the ledger has stopped or runs on without it.

**Test.** `payment_with_a_given_expiry_waits_for_the_tick` in the simulator. It fails without the fix.

**Cost.** The payment is `pending` for the outage. Its failure was withheld for as long.
