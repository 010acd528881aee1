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

Group 2 was timed together with link-time optimization, with 200 payments in flight for each peer in place of 64, and with the splices, parts, prepayments and books that arrived meanwhile.
The hub forwarded 99,097, 103,312 and 109,941 a second, which is 21 to 22 times LDK's rate. **The goals of 25 times and of 250,000 are missed.**

## What stands in the way

The driver is saturated at 9.2 µs for each forward. Its profile at 107,180 a second:

| part | µs |
| --- | ---: |
| Copies, most likely of the onion into the record | 1.2 |
| Look-ups and counters of HTLC records | 1.4 |
| Admission | 1.1 |
| Deadlines | 0.5 |
| The kernel | 0.5 |
| The allocator | 0.4 |
| BLAKE3: circuit tags, replay tags and the HTLC set | 0.35 |
| The rest, in which no function has 0.14 | 3.7 |

- **25 times** needs 8 µs there, and about 43 µs in all on six cores without IFMA, where the ladders take 21. A record made of parts, which the WAL thread joins, would remove the largest copy.
  Workers could also compute the replay tag and the incoming fingerprint, and free the acknowledged onions.
- **250,000** needs 4 µs, which moving all of that away would not reach. It needs shards. A forward changes two channels, their shared reputation and the totals in one record, and recovery relies on
  that. Shards by channel would need a record in each, and a rule for a crash between the two. That is a change of the protocol's model, and was not started.
  The disk would also have to take about 500 MB a second.
- The processor with IFMA was never idle, so its rate is unknown. Its workers need about a third of the time.

## Wrong guesses

- That the prefetches would remove the cost of the copies and of the first access to a record. The copies stayed at 1.2 µs, from 1.3, and look-ups fell only a little. Their own gain is not shown.
- That grouped deadlines would be nearly free. They went from 0.67 to 0.53 µs.
- That the number of look-ups mattered. Repeated ones hit the cache. The time is in the first access to each record in each of its three cycles.

## The second round

| change | share of the driver before; after | kept |
| --- | --- | --- |
| While a node has workers, full stacks of freed blocks go to a depot that all its threads share. A batch frees thousands of equal blocks, which another thread allocates | The hub's allocator: 9%; about 4%. A busy sender's was 19% | yes |
| Eight consecutive tasks with the same time share an entry of the B-tree | 3%; under 0.5% | yes |
| Replay tags and incoming fingerprints on the workers | About 2%, and the hub's six cores are nearly full too | not built |
| A polynomial MAC for the onion, in place of twelve sequential BLAKE3 blocks | None. About 3% of the hub's CPU time | not built: it changes the wire for little |

Both were timed together, in alternating runs of `quick` builds on an idle Zen 3: 89,747, 120,177 and 113,661 forwards a second before, and 106,869, 92,689 and 127,401 after.
**That shows no gain.** The machine's own speed varied by a third between runs.
Against LDK, `6c95fbe7` then forwarded 21, 26 and 29 times as much in three alternating runs, and 119,570 to 128,229 a second on twelve cores. The driver's profile is still flat, and 250,000 still needs shards.
