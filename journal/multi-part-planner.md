# Planning the parts of a payment

## Problem

One route delivers 47 to 71% of the feasible payments of a million sat on the Lightning graph of 2021. [The manual](../docs/routing.md#delivery-rate) has the results.

## Solver

The costs follow the piecewise linear `-ln p` that Core Lightning's askrene is known for. Only the chosen option was built.

| Option | Verdict |
| --- | --- |
| Repeated single-route searches | They cannot undo a path that blocks the others, and a test has such a graph |
| Successive shortest paths with one Dijkstra search of the whole graph for each | Linear in the graph for each of up to 16 paths |
| The same with a bidirectional search | Chosen. The potentials stay valid if each side's distances are cut at radii that add up to the path's cost |

Fixed costs are not convex, so the flow spreads them over the largest part that fits, and would split too finely. Flows in 4 and 16 units are therefore
rated exactly and compared with the single route. The first version reserved 0.2% of each channel for fees and had at most 128 units. It failed payments that
need nearly all of the sender's balance. Reserving only the observed fees, with a last flow in 4,096 units and a tighter oracle, took even balances at a million
sat from 84% to 96% for senders with history; the oracle alone gave 88.5%.

## The oracle

The first oracle ignored base fees and `max_htlc_msat`. It counted as feasible a sender whose balance equals the amount, which is common with round capacities, and a
receiver behind a base fee of 500 sat. It now bounds both, and still counts some payments that nothing can deliver.

## Tuning

Seeds 1 and 7 were used for tuning, and seed 5 for the manual. Means over the 18 cases:

| Change | Delivered, % | Attempts |
| --- | ---: | ---: |
| Split below a probability of 50%, risk at 8 hops | 98.07 | 1.756 |
| Risk at 4, or 24 hops | 98.14, 98.23 | 1.762, 1.743 |
| Split below 20%, or 80% | 98.03, 98.19 | 1.764, 1.736 |

Those attempts are for each feasible payment. The largest gain came from the single route's cost: one more hop for an amount above 5% of the channel took the attempts for
each delivered payment of 100,000 sat on skewed balances from 1.65 to 1.49. With the lower quadratic term and a doubled cost for untried channels, it raised fees by 4 to 6% in the
simulations of [route-cache.md](route-cache.md), and lowered their attempts from 1.091, 1.857 and 1.059 to 1.082, 1.829 and 1.023.

A prior in which as many channels are full as empty gained 1 to 2 points on depleted balances, lost as much on even and skewed ones, and needed 20% more attempts on even ones. It was dropped.

## What remains

On depleted balances, 68 of 69 failures had used all 8 attempts: each untried hop fails 40% of the time, and no cost function changes that. With 16 attempts every case
delivers over 97%. The protocol for parts should therefore not count each replacement of a part against the default of 8.

LDK pays 1.2 to 3 times less in fees. A hop costs 0.2% of the amount here, so the search buys shorter routes and larger channels, at about 0.05% of the amount.
