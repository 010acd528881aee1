# Pathfinding under several limits

## Problem

The wallet ran an unconstrained search, checked the route, and repeated up to six times with another hop weight or without
one channel. Both repairs lose routes. The low hop weight left the cost of expiry deltas in place, so 150 ppm with delta 40
still beat 10 ppm with delta 144 under a fee limit of 100 msat. Excluding the hop with the longest delta fails if that hop is
unavoidable.

## Design

The fast search stays as the first try. If its route violates limit k, an exact label-setting search enforces the limits 1
to k, and so on. The search that fails identifies the limit, so the diagnosis needs no separate pass.

| Option | Result |
| --- | --- |
| The exact search for every payment | About 10 ms on the 5,000-node graph, against 47 µs. It first collects all edges and computes lower bounds, because the graph file has exact policies only by payer |
| More weights in the old loop (Lagrangian relaxation) | Not built: it finds only routes on the convex hull, and cannot express minimums |
| One pass with dominance | Fails the exhaustive test at seed 34. A dearer suffix can lift an HTLC over an earlier channel's minimum, and a long route shortens the final expiry, which lowers upfront fees |
| A second pass without dominance, only after such a rejection | Chosen. It agrees with an enumeration on 160,000 queries over 20,000 graphs, in the route's validity and in the reported limit |
| Overpaying to reach a minimum | Not built: it spends fees that no policy asks for |

## Cost

2,000 searches between random nodes of the mission's graph, counted by callgrind. All three return the same routes, so the
spreading of load is unchanged.

| Version | Instructions per search |
| --- | --- |
| Before, without pricing | 215,000 |
| With pricing, the exact check and a clamp on the fill ratio | 224,000 |
| Also skipping an edge before its cost is computed, if one hop cost already makes it useless | 197,000 |

A payment below every minimum of the receiver's channels first took 9 ms, in the exact search. A check of those channels
brought its median to 18 µs. A fee limit that no route meets still costs about 10 ms on that graph. The slowest search seen
took 78 ms, on a loaded machine: 999 msat with a fee limit of 100 on the Lightning graph. Computing lower bounds only for the
violated limit halves the Dijkstra runs; the machine was too noisy to show the gain.

## Liquidity

Share delivered in 8 attempts, and mean attempts, for senders of 50 payments (`delivery` example, seed 3, not used for tuning):

| Balances, amount in sat | Excluding failed channels only | With bounds |
| --- | --- | --- |
| Skewed, 1,000,000 | 96.8%, 2.36 | 98.4%, 2.07 |
| Depleted, 10,000 | 98.1%, 2.22 | 99.4%, 1.83 |
| Depleted, 100,000 | 98.2%, 2.33 | 99.0%, 2.03 |
| Depleted, 1,000,000 | 95.5%, 2.69 | 98.6%, 2.22 |

A sender without history gains only 0.2 to 0.6 points in these cases. We had expected more from keeping the hops that carried
a failed attempt, but the cheapest retry mostly keeps them anyway.

The target of 99% in 8 attempts is missed in 4 of 18 cases, at 97.4% to 98.8%. Four times larger penalties changed the
1,000,000 sat cases by 0.1 points, and also an eight times larger penalty on small nodes by 0 to 0.7; we kept the small values,
which disturb the congestion penalties least. The attempt limit is the cause: if each untried channel works half of the time,
a route with two untried hops is found within 8 attempts only 98% of the time. With 16 attempts every case reaches 99.8%.

A constant bonus for proven channels would concentrate load and cost a table lookup per edge in a healthy network. The penalty
on untried channels is therefore proportional to their observed failure rate, and the table stays empty until a channel lacks
the balance. The first version recorded an attempt's hops in route order, so the empty table dropped the successes before the
first failure.
