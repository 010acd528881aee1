# Funded jams

**Problem.** Customers in good standing kept 90% in only 426 of 470 funded jams, on seeds 7101 to 7105. We traced each refused victim of five cases to its rule, on seeds 1 and 2.

| cause | evidence |
| --- | --- |
| The allowance price was set when filling the reserve was free | Victims with an allowance of 1 to 2.7 met prices of 5 to 14 |
| A pair of honest forwarders multiplied it by its backlog | In `sink-1x` on the bridged graph, 220 free HTLCs turned 1.8 into 7.1. This was the undiagnosed sink |
| A few HTLCs, each of hundreds of typical amounts, took most of the liquidity reserve | Victims then used up the rest: 136 of 138 failures were `insufficient_balance` |

## Options

Customers' retention at 1 s ticks, on hub-heavy 1 and 2 and bridged 1 and 2. [funded-jams.patch](funded-jams.patch) has the variants that lost.

| slots | `infrequent-settling-jam-1x` | `infrequent-renewed-resets-1x` | verdict |
| --- | --- | --- | --- |
| Before | 94, 89, 78, 83 | 78, 65, 51, 52 | |
| A backlog of overdue HTLCs counts eight times as much | 93, 94, 73, 58 | 80, 84, 50, 44 | Shared pairs have that backlog too |
| The same, divided by the pair's recent payments, with the next two rows | 94, 96, 91, 97 | 91, 96, 86, 95 | One real payment in 3 s turns it off, and `sink-10x` falls to 62 |
| An idle pair has three more units of allowance | 97, 99, 81, 91 | 90, 96, 62, 69 | Without a limit on the amount, `small-cap-1x` falls from 57 to 36. Little gain beside the kept rules |
| **A backlog does not raise the passed allowance price** | 94, 89, 82, 95 | 78, 61, 68, 77 | `sink-1x` rises from 57 to 92 |
| **Also a slot's allowance of 0.4, not 1** | 98, 93, 93, 98 | 81, 68, 73, 83 | Kept at 0.3 for 483 slots, and unchanged up to 145 |
| **Also a backlog step of 5, which applies to the pair's own allowance** | 98, 99, 95, 97 | 92, 97, 78, 91 | |
| Also at most 4 for a shared pair's backlog | | | `infrequent-few-pairs-usual-resets-1x` falls from 90 to 77 |
| Also a stall of at most 3 for each unanswered HTLC | | | One run of `slow-shops-1x` gains 5 points, and `30-slots-10x` loses 7 |

| liquidity | `staged-liquidity-1x` | `infrequent-liquidity-1x` |
| --- | --- | --- |
| Before | 63, 71, 90, 99 | 78, 90, 76, 90 |
| 2.5 times the collateral | 99, 100, 99, 100 | 76, 91, 71, 89 |
| Up to 4 times, only above eight typical amounts | 99, 100, 99, 100 | 79, 93, 76, 90 |
| Also the allowance price | 100 | 92, 97, 93, 96 |
| **Also up to 8 times, and less for small amounts** | 100 | 96, 97, 96, 97 |

A price that is not passed on also locks less, which let one pair with tiny payments beside its jams take 71 of 83 slots. An existing test caught that, so the rule needs a recent payment that is not tiny.
We then added six cases that adapt to these rules. On the five seeds, the old cases keep 90% in 462 of 470 runs, and the new ones in 40 of 60.

## The cheapest jam was far cheaper than measured

The suite's attacker used an honest wallet, which prepaid also where nothing was required. When a change made it forget a quote, `renewed-jam` cost 14 sat instead of 147. Forty-eight long HTLCs, prepaid once
below the risen general limit, filled the congestion bucket of all shorter ones. They no longer count there, and the same run costs 47.

The first fix capped the priced slots at those above the limit on every channel. That took `peacetime-infrequent` from 78 to 91, but `busy-30-slots-1x` from 91 to 74, so only the rise is discounted.

## Real processes

An idle 32-core machine, the quick profile, and three alternating runs of each version:

| | before | after |
| --- | --- | --- |
| `infrequent-settling-jam-1x`, hub-heavy 7101, 25 ms | 92.9 to 93.5 | 96.1 to 96.5 |
| `infrequent-renewed-resets-1x`, 1 s | 71.3 to 72.5 | 90.4 to 91.0 |
| `staged-liquidity-1x`, 1 s | 54.4 to 60.5 | 99.4 |
| `mission` with 2,000 nodes: CPU for each hop, with vouchers and withheld settles too | 512 to 532 µs | 523 to 531 µs |

Jams of small channels moved by -0.7 to +1.5 points on the five seeds.
