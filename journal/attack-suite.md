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

## Limits

Simulated latency is under a millisecond per hop. `neighbor-reputation-1x` (hub-heavy, seed 101) kept 100% in the
simulator with the final policy. On 70 real processes with the first version of the policy, on two overloaded cores with
a p99 latency of 1.1 s, it kept 92.1%. Our untested explanation: jams that the last hop refuses lock reputation for a
round trip, and honest holds pass the resolution period. A resolution period that follows latency is still untried.
