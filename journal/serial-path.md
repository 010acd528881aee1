# The serial part of a forward

## Problem

A hub's rate is that of its driver thread, which took about 12 µs for each forward. The goal of 250,000 a second allows 4.
No function had over 5% of the profile, and most of the time was cache misses and the allocator.

## What each change gains

The changes were timed only in two groups, so the table has each one's share of the driver's profile before it. The profile of 17.6 µs is from a busy
Zen 5. That of 11.2 µs and all rates are from an idle 32-core Zen 3, which lacks IFMA.

| change | share before, µs | group |
| --- | --- | --- |
| A channel's HTLC records lie in order of id, without a box or a hash; a flag in the record replaces the sorted list of changes | 2.9 of 17.6, and 1.1 of it remained | 1 |
| Deadlines that are ticks have no B-tree | 0.6 of 17.6 | 1 |
| glibc keeps buffers of up to 4 MiB while the node has workers | The kernel's part fell from 2.4 to 0.9 | 1 |
| A snapshot after 64 MiB of large records, not 16 | About 1 of 17.6 | 1 |
| A worker frees the received onion; the benchmark's hub no longer traces | 0.3 for the tracer | 1 |
| Workers hash the openings of fulfills and settles | 0.45 of 11.2 | 2 |
| Eight consecutive deadlines share a map entry | 0.67 of 11.2 | 2 |
| A link caches its balance, and stages its removals in a deque | 0.5 of 11.2 | 2 |
| The next records and onions of a batch are prefetched | Up to 2.3 of 11.2 | 2 |

With group 1 and [the AVX2 backend](vector-cryptography.md#avx2), alternating runs on six cores rose from 65,424, 56,037 and 53,566 forwards a second to 82,197, 84,436 and 93,916.
LDK had 5,037, 4,017 and 4,720. The driver then took 11.2 µs on that machine.
