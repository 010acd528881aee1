# K341: a jammer behind a customer's gateway makes the pair limit refuse the customer

**Found** by a model tester, by reading the fix of [K336](K336.md). No release has this bug.

**Cause.** The bound that ignores ranks applied from the same load at which a jammer with true ranks stops, so the customers of that pair were refused there too.

**Fix.** That bound applies only in the last 7.5% of the reserve. A jammer with true ranks stops at 471 of 483 slots, and one that forges them at 477.

**Test.** `customer_passes_a_pair_limit_that_a_jammer_behind_the_same_gateway_has_reached` failed without the fix. K336's test now expects 477 slots, not 471.

**Remains.** By our reading, a jammer that forges ranks still shuts out the customers of its own pair, if the target's peer holds the jam. Before K336 it shut out all customers.
