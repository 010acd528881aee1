# K325: a payment paid for a reservation that its balance could not use

**Found by** a model tester, on real processes. It was a regression of [K1](K1.md)'s fix, and a sibling of [K295](K295.md).

**Symptom.** A plain-lock payment of nearly a channel's whole balance paid one upfront fee, failed with `local_balance`, and left its invoice reserved.

**Cause.** The second upfront fee counted against the fee limit, but not against the first hop's balance.

**Fix.** The search counts it against both. A given route, on which the router enforces no balance, fails with `insufficient_balance` before the reservation.

**Tests.** `plain_lock_is_reserved_only_if_the_balance_covers_both_upfront_fees` in the simulator, which fails without either part. The router's exhaustive search has the new limit.

**Cost.** Not timed. Payments with an attempt lock are unaffected.
