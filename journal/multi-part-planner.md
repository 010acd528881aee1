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

## Time on 20,000 nodes

The planner [took down a busy sender](full-size-features.md). Resetting its arrays was the smaller part: most of the time went into flows that could not help. Mean times for 200 random pairs on the
graph of `global --unpadded`, on a busy machine, with the same plans before and after:

| Payment | Before, µs | After, µs | By |
| --- | ---: | ---: | --- |
| 20,000 sat, over its fee limit | 3,662 | 145 | One search shows that the amount fits the cheapest path |
| More than the channels of its ends | 18,618 | 1 | The sum of those channels |
| 40 million sat, with a tight fee limit | 6,999 | 4,043 | Pruning, and sparse resets and potentials |
| 200 million sat, in 5 parts | 5,990 | 4,025 | The same |
| 40 million sat | 1,100 | 1,055 | |

A real split still takes milliseconds, because each step expands the earlier steps' nodes again at a reduced cost of 0. A fixed bound on the edges replaced the senders' budget.

## Fees and attempts

Means over the seeds 1 to 3, in 8 attempts. The fee is for a million sat on even balances, where LDK pays 160 sat.

| Change | Delivered, % | Attempts | Fee, sat |
| --- | ---: | ---: | ---: |
| None | 97.75 | 1.777 | 461 |
| A hop costs 0.03% beyond 20,000 sat | 97.73 | 1.787 | 299 |
| That, and [a learned share of full channels](full-channel-prior.patch) | 97.72 | 1.786 | 296 |
| That, without probes instead | 97.74 | 1.783 | 299 |
| 0.005% beyond 5,000 sat | 97.56 | 1.820 | 181 |
| **0.01% beyond 20,000 sat, twice the costs of risk, and 16 attempts** | 98.98 | 1.818 | 256 |
| **That, and a channel that has carried a payment counts as not empty** | 98.98 | 1.787 | 256 |

No cost function took a million sat on depleted balances to 95% in 8 attempts, since each untried hop fails 40% of the time. So balance failures now extend the default number of attempts, and LDK got 16 too.
The cheapest variant would also change the routes of typical payments, for which the costs of time and load were tuned.

## What remains

LDK pays 1.25 to 2 times less in fees. It delivers 0.3 points more in one of the 18 cases, and needs up to 0.015 fewer attempts in two.
