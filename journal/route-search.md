# A search that reads few edges

## Problem

Route searches took [about 34 µs of a hop](cold-caches.md#at-full-size) at full size. The bidirectional search read 28 bytes for each edge of each settled node, looked its neighbor up in two arrays of
all nodes, and until it had a path also evaluated five tables of penalties and queued the edge. On the mission's graph a search of four hops settles 35 nodes with 2,100 edges. Nearly all of those only have to answer
whether the other side has seen their neighbor.

## Options

| option | verdict |
| --- | --- |
| **Settle a node by marking its neighbors in a bitmap, and rate edges late** | Kept. The graph file has a list of 4 bytes for each edge. No array has an entry for each node, apart from six bits |
| Landmarks in the graph file | Not built. Most nodes are within two hops of a hub, so the differences of their distances bound almost nothing. They would also have to hold for every amount, and follow the overlay's changes |
| Accept a route within a few percent of the cheapest | Not built. Fees are a few percent of a route's cost, so senders would ignore them |
| Buckets by the first bytes of a node's id | Kept. A payment looks up about ten ids, and each took twelve dependent loads |

The search is still exact. A path with no edge between two unsettled nodes passes through a node that both sides have marked, and a *join* rates the edges into those nodes.
Any other path costs at least both radii and one hop.

## What each change gains

The first 60,000 payments of `mission` and of `global`, each sender with its own router, attempts in flight and learned delays. Means in µs, of two programs that ran at the same time on the same core of a busy Zen 5.
*Cold* means after writing to 48 MiB of other memory. *Failures* adds a lack of balance in one attempt of sixteen, which gives every untried edge a penalty and so weakens the bounds.

| | 5,000 nodes, warm | cold | cold, with failures | 20,000 nodes, warm | cold | cold, with failures |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Before, with arrays that are reset sparsely | 64.5 | 94.2 | 164.6 | 59.0 | 102.9 | 170.0 |
| Bitmaps, joins and buckets | 43.7 | 63.1 | 138.0 | 35.8 | 65.9 | 127.3 |
| Then, in another pair: prefetches of the first neighbors, and no second queueing of the nearest step | −7% | −5% | −5% | −3% | 0% | −4% |

The hop counts were equal in every case, and the sums of the fees within 1 msat.

## Wrong guesses

- That marking would be most of the remaining time. The first version spent it in joins: a search of three hops rated 150 edges of paths with four. A join now takes only the nodes that have a parent near one of the ends.
- That the gain would be a factor of three. Routes of five hops are a tenth of the mission's, settle 120 nodes, and set the mean.

## What remains

A mission of 1,000 nodes, overloaded, spent these shares of its CPU time on starting payments: 8.2% on onions, of which 6.8 are key agreements, 5.4% on searches, 3.2% in the HTTP server, mostly in the kernel's TCP, and 1.6% on JSON.
No other part had 1%. A uniform lower bound on the penalties would help the search after failures, but proven channels have none.
