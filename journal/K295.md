# K295: a payment with a plain lock failed although a route met its fee limit

**Found by** a model tester, on real processes. It was a regression of [K1](K1.md)'s fix.

**Symptom.** `fee_limit_exceeded` without an attempt, although a route's success fee and both of its upfront fees were within the limit.

**Cause.** The sender subtracted the first route's upfront fee from the limit of its next search, which excluded routes with a lower one.

**Fix.** The search itself counts each route's upfront fees twice, and the loop is gone.

**Tests.** `fee_limit_of_a_plain_lock_counts_each_routes_own_upfront_fee_twice` in the simulator. The router's comparison with an exhaustive search runs with both counts.

**Cost.** One more comparison for each label of the exact search, which was not timed.
