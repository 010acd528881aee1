# Routes that count time

## Problem

Routes ignored time, except that a reported queue of over 400 ms penalized the reported hop. Any earlier node could write that report without
delaying anything. In five regions a route crossed between regions needlessly, and a slow machine set the whole network's p99.

## What each source gains

Simulated, `global` with 2,000 nodes and 5,000 payments a second for 30 s, without attacks. 100 ms cost one hop, except in the last two rows.

| Sources | p50, ms | p99, ms | Mean fee, msat |
| --- | ---: | ---: | ---: |
| None | 194 | 694 | 9,026 |
| The sender's own links | 135 | 414 | 9,616 |
| And the round trips of attempts | 134 | 385 | 10,834 |
| The same, with half of the average for an unmeasured hop | 134 | 394 | 11,193 |
| The same, with 0 for an unmeasured hop | 135 | 414 | 11,633 |
| Own links, attempts, and every channel's true round trip | 134 | 265 | 9,891 |
| Own links and attempts, with 250 ms for one hop | 135 | 395 | 10,400 |
| The same, and differences under 50 ms ignored (chosen) | 136 | 414 | 9,815 |

We expected optimism about unmeasured hops to lower the fees. It raised them, because senders kept exploring.

With 960 nodes, of which every 24th by degree is paused for two thirds of each period, the p99 of the payments that can avoid them:

| Sources | No slow node | Period of 300 ms | 900 ms |
| --- | ---: | ---: | ---: |
| None | 714 | 818 | 1,014 |
| Own links | 414 | 548 | 808 |
| And attempts with their queues | 369 | 407 | 542 |
| The same, with 250 ms for one hop | 384 | 430 | 541 |
| The same, and differences under 50 ms ignored | 394 | 443 | 550 |

Without slow nodes, learning therefore gains little over the sender's own links. In one region it should change nothing, but on real processes (150 nodes on two busy cores) fees
were 5 to 8% higher than without any time cost, and hops up to 1%. That remained with learning turned off, so the likely cause is noise in a link's first round trip. It is not fixed.

## Published round trips

They would lower the p99 by another third, at lower fees. The search takes them, but the ledger does not publish them: the target of 1 s is met
without, and each change is a graph update for every node. One slow machine in 24 would change 13,000 channels of 160,000 at once, in an overload.
If they are built, static values suffice for regions. For slow machines, one delay for each node would need 16 times fewer updates.

Learning cannot help a sender with few payments, which meets each slow node once. In one region, where the undisturbed p99 is a few milliseconds, over 1% of
the payments will still cross a slow node.

## Lies

A report about hop k can come from any payee up to k. Charging only the named hop lets a forwarder divert traffic from a competitor for free. Weighting the
charge by how little a node is known has the same fault, since the liar can be well known. Equal shares cost the liar as much as its victim. Their price is
that honest earlier nodes are charged too, until their next prompt attempt.

The first version kept its charges for 30 s after a general overload had begun, which made routes longer when that hurts most. A charge now falls as the
sender's typical queue rises.
