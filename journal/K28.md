# K28: a forwarder keeps the amount of a route that visits its receiver twice

**Found by** the simulator's campaign, whose checker then excused it. A model reviewer listed it as a bug.

**Symptom.** A restored receiver settled the earlier of its two HTLCs, which it should have forwarded. After a second loss it passed that settle on, and a later
forwarder kept the amount of a `settled` invoice.

**Cause.** Without their onions, both HTLCs with the invoice's plain lock look like the accepted leg of a swap.

**Fix.** A sender puts no plain lock on such a route, and the payment fails with `no_route` and no fee. Only a given `route` can have that form, and ending it at
the first visit pays the same invoice. The receiver could instead wait until all its channels are rebuilt, but one absent peer would then cost it a swap's incoming leg.

**Test.** `plain_lock_is_not_sent_on_a_route_that_visits_its_receiver_twice` in `crates/sim/tests/sim/reservations.rs`. The checker has lost its exception, and no
longer rewrites such routes.

**Remainder.** A modified sender, or an HTLC from before the upgrade, can still have such a route.

The new directed tests were not run without the change.
