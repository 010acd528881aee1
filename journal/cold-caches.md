# A node's wake-up with cold caches

## Problem

A hop cost 357 µs on a full 32-core Zen 5, of which cryptography took 93. The rest of [the profile](lean-path.md) was flat, and these machines have no
performance counters. We had inferred cache misses. Three measurements now show them, all with the mission on 8 cores beside other work.

**The instruction before each sample.** Outside the kernel, libc and the cryptography, 89 µs of a hop followed a load from the heap, 15 an access to the stack, and 8 a
call, a jump or a branch. A load that happens once in each wake-up cost 250 to 350 ns.

**A trace of the first access to each cache line**, from a small Valgrind tool on four nodes of a `quick` build:

| for each wake-up | code | heap | stack | relocated constants |
| --- | ---: | ---: | ---: | ---: |
| cache lines | 2,960 | 635 | 170 | 126 |
| pages of 4 KiB | 295 | 92 | 11 | 21 |

Of the heap's lines, 280 are touched in most wake-ups. The driver's struct has 106 of them, and the others are spread over some 300 of 1,500 live blocks.

**CPU time by the cause of a wake-up**, at 3,500 payments a second:

| wake-up | each second | µs each |
| --- | ---: | ---: |
| A payment starts | 2,625 | 304 |
| One add is forwarded or received | 4,707 | 167 |
| A settle arrives | 2,237 | 95 |
| A fulfill is passed on | 1,980 | 88 |
| The sender signs its settle; gets the `Ack`; reports the result | 2,074; 1,480; 1,897 | 86; 78; 111 |
| Nothing happens | 343 | 89 |
| All, with those of several causes | 28,312 | 202 |

So a wake-up costs about 70 µs before it does anything, and 12 more in the daemon. About half of that is the kernel's.

## What each change gains

*Paired* runs put two to four networks on the same 8 cores at the same time. Four copies of one binary differed by at most 1%. Small networks have a higher cost for each hop, so the gains are shares.

| change | build | gain alone | kept |
| --- | --- | --- | --- |
| The first 2 MiB of the heap in one huge page | release, two runs | 2.7 and 4.6%, for 1.2 MiB more in each hosted node | yes |
| A prefetch of the driver's struct and its future | `quick`, two runs | 1.4 and 2.4% | yes |
| A cache of freed blocks that never reads them | release, three runs | 1.3 to 1.6% | yes |
| Polling the ledger, the graph and the queues only after their own wake-up | `quick`, two runs | About 2%, as the remainder of the next row | yes |
| **These four together** | `quick`, two runs; release, one run | 9.8 and 8.7%; 9.7% | |
| Peeling the onions of a cycle's messages together | `quick`, one profile | 0.8% | yes |
| A prefetch of the recently freed blocks, in place of the cache | `quick`, two runs | 2.3 and 0.6% | no |
| A prefetch of each cached class's next block | `quick`, two runs | none | no |
| A prefetch of the stack | `quick`, two runs | 0.4 and 0.8% | no |
| A prefetch of a message's channel before its verification | `quick`, eight runs | 0.4% on average, within the noise | no |
| Huge pages for the graph, and prefetches in the route search | `quick`, one run | Not shown. This kernel already mapped the file that way | no: [the patch](cold-caches.patch) |
| Reading every line of the heap at each wake-up | `quick` | The run did not finish | no |
| Following the pointers of the driver's struct | from the trace | 285 more lines to prefetch would cover 55 more accesses | not built |

The block cache is the only one of these with much unsafe code. mimalloc and a larger `tcache` [were slower](lean-path.md) than glibc's defaults. They read a link from each free block.

## Wrong guesses

- That huge pages for the heap gain only 2%, as measured [earlier](lean-path.md). That run added only 0.3 MiB to a node, so it probably left the first, unaligned megabyte in small pages. A small node's whole heap lies there.
- That the block cache would save most of the allocator's 30 µs. The first store to the block now misses instead.
- That one change gained 7%, and the first four 15%. In those runs two networks shared one executable and the third had its own, which then lost in the shared caches.
  **A paired run needs the same number of networks for each executable.**
- That branch predictions were cold. The launcher already gives all nodes the same addresses.

## At full size

**Question for a borrowed machine.** The development machine was busy with builds. What does the profile look like on 32 other cores? One run of 3,500 nodes at `04576df7` on a Zen 4 lost 14% of its time to its host,
and was overloaded, at 425 µs for each hop. Route searches took about 34 µs of that, partly for retries, where 900 nodes take 9. The senders' key agreements took 35.

## What remains

| idea | estimated gain | why it is not built |
| --- | ---: | --- |
| Sign the sender's settle in the wake-up of its decision, and let the daemon write the two records one after the other | 3% | A memory snapshot could then hold a signed settle whose decision is not durable, which [K20's fix](K20.md) excludes |
| Report a result without waiting for its write | 4% | A restart could show `pending` again |
| The API on a Unix socket | 2% | Not reached. Its TCP writes take 17 µs of a hop |
| Evaluate a route's penalties only for expanded nodes, and reset no array for each search | 2% | Not reached |
| An executable without relocations | 1 to 2% | It would give up address randomization outside test networks |
| A futex in place of epoll | 6% | The daemon would have to watch the node's sockets, so its pause would silence the API |
