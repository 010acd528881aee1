# K228: a payment over a newly accepted channel failed with `no_route`

**Found by** a model tester, on real processes (`core/active_new_channel_has_no_route.py`).

**Symptom.** For one tick after a peer's open, the channel was active and funded, and payments over it failed at once.

**Cause.** The router disables a direction without a policy, and the accepting side's first policy reaches the ledger one block after the open.

**Fix.** After each change of the graph, the node gives such directions of its own channels their local policy. Delaying the payment
would fail with ticks above its limit of 10 s.

**Test.** `accepted_channel_is_usable_before_its_first_policy_is_published` in the simulator. It fails without the fix.

**Cost.** One pass over the node's channels for each graph change.
