# K70: a swap's outgoing leg outlasts its incoming leg

**Found by** a model tester, on real processes.

**Symptom.** A provider paid with an `expiry_tick` before the incoming expiry, as documented. It paid that leg after the incoming one had expired, and lost the amount.
A forwarder could arrange this by its expiry delta.

**Cause.** `expiry_tick` is the last hop's expiry. Nothing bounded the first hop.

**Fix.** Before each attempt, `block_outgoing_swap_leg` bounds the first hop to 3 ticks before the incoming leg, and the planner shortens the last hop to fit.
The built route is tested too, because a given route ignores `max_ticks`. `max_expiry_tick` gives the bound for a leg whose invoice is on another node.

The first design refused every leg whose `expiry_tick` did not fit. That would have failed each forwarded swap of a program that follows the
released documents. Shortening is safe for the payee, which reads its own deadline. An `expiry_tick` at or after the incoming expiry is still
refused: it asks for the initiator's order of expiries, on which the payee may rely.

**Test.** `first_hop_of_the_outgoing_leg_expires_before_the_incoming_leg`, `outgoing_leg_that_would_outlast_the_incoming_leg_is_refused` and
`max_expiry_tick_bounds_a_leg_across_a_restart` in `crates/sim/tests/sim/swaps.rs`.

**Cost.** Storage format 4, whose `ExpiryTerms` extends the former `Option<Tick>` and needs no migration. A leg that format 3 has already sent keeps its
signed expiry. The node registers it only before the incoming expiry, but its payee can still claim it later.

[reproduction-changes.patch](reproduction-changes.patch) lets the reproduction accept the refusal of a delta that cannot fit, and adds one
for swaps that are pending at an upgrade. A model tester has confirmed that the changed check is as strict.
