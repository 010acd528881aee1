# Attack suite

## Problem

Tuning against fixed attacks proves little, and a separate model of the network drifts from the product.
The suite generates ordinary scenarios and plays them on the real switch, so any row can be repeated on real processes.

## Decisions

- **One parameterised strategy**, not one generator per attack. The named cases are points in the space that the
  adaptive attacker searches.
- **The budget is what the target node is paid.** "As much at each end" is undefined when an end charges no fee.
  Purchases follow the jam routes and are sent back to restore the balances, so the attacker really pays more: 4.4x in
  `sybils-1x` on the hub-heavy graph, seed 1. At most 3,000 purchases are made; `spent_budget` in the CSV shows when
  small channels kept the attacker from spending its budget.
- **Fixed routes without retries**, so that victims cannot avoid the target on any graph.
- **60 nodes and one target.** A run takes about 0.5 to 1 s of CPU.
- **Workloads vary the target, not the graph.** The review's small slot counts, medium amounts, base fees, bursts and
  swaps run on every topology. Lowering the in-flight cap makes payments large without any refund traffic.
- **Depletion is its own case.** Settling jams, and purchases whose return path was unusable, emptied small channels of
  `ln_50`, and we had booked that as jamming. Settling jams are now refunded along their route, and attackers attach only
  where purchases can return. With the previous policy, the worst tuning seed of `withheld-settles` went from 60.9 to 97.0,
  and of `medium-cap-1x` from 29.4 to 80.2. The search and the table of least budgets leave depletion out.
- **Attackers follow the policy.** Ranks brought `sybil-senders`, the burst limit brought `staged`, and the cap on what one
  payment earns brought small purchases.
- **`upfront-fee-theft` needs senders that choose routes.** With fixed routes it harmed nobody. Free shortcuts now draw the
  payments: success falls to 50.6% under every policy, and the senders' upfront fees rise up to 3.8 times. More attempts
  would only raise the number of shortcuts needed. A router that prefers channels that have worked is untried.
- **`flood` loops.** 3,000 jams a second over one route harmed nobody. 4,000 a second, each crossing the target three times,
  leave `none` 84.8% and 88.7% on real processes (seeds 1 and 401, 8 cores), and `headroom` 100%.

## Limits

Simulated latency is under a millisecond per hop. `neighbor-reputation-1x` (hub-heavy, seed 101) kept 100% in the
simulator with the final policy. On 70 real processes with the first version of the policy, on two overloaded cores with
a p99 latency of 1.1 s, it kept 92.1%. Our untested explanation: jams that the last hop refuses lock reputation for a
round trip, and honest holds pass the resolution period. A resolution period that follows latency is still untried.
