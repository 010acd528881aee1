# K143: three slow receivers make a sender fail its other payments

**Found** by a model tester, with `jamming/slow_receivers_shrink_send_window.py`. Payments to a prompt shop fell from 100% to about 30%.

**Cause.** Queues at three hops without a common node counted as a general overload, and the send window then applied to every route.
Receivers can produce any number of such hops.

**Fix.** The window applies only to routes over a hop that has reported a queue in the last 4 s. The sender remembers 64 such hops, not 16.

**Test.** `queues_never_limit_other_routes` replaces `only_widespread_queues_limit_other_routes`, which asserted the removed rule.
The new test was not run without the fix; the old one shows the opposite result for the same kind of input.

**Cost.** In a general overload, a sender whose routes rarely repeat sheds less load.

**Rejected on paper.** A higher threshold only takes more receivers. Exempting routes that were fast before leaves new receivers exposed.

**Remains, undiagnosed.** At `910cf18` the script failed once, with 15 of 120 payments refused as `node_overloaded`, while over 50 other checks shared its 13 cores and its disk.
Six runs on an idle machine kept 100%, and so did six that each shared one core with three busy loops. We suspect a stall of the hub, which is on every route, and did not show it.
