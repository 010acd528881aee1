# The cost of a hop on a saturated machine

## Problem

One 32-core EPYC carried about 2,000 nodes within the p99 limit, at over 500 µs for each hop, and the whole mission needs 300. Beyond
that size latency rose to seconds while a sixth of the cores were idle.

Two methods. *Paired* runs put two or more networks of 100 or 150 nodes on the same four busy cores at the same time. *Full* runs use an otherwise
idle 32-core virtual machine, whose cost for each hop varied by about 10% with its host's load. The machines have no performance counters.

## Where the time goes

400 nodes on four cores after the [vector code](vector-cryptography.md), in µs of about 400:

| kernel, in nodes | switch | public keys | launcher | allocator, copies | host daemon | tokio | driver | BLAKE3, AES | ledger | API | routes |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 69 | 68 | 56 | 47 | 38 | 33 | 24 | 20 | 20 | 11 | 8 | 7 |

Outside the kernel, the allocator and the cryptography, no function has 1%. The same code forwards for 14 µs in a busy chain, so nearly all of the rest is
cold caches and TLBs. There were 1.7 cycles for each hop. About a sixth of them belong to the sender's confirmation: its decision, the
acknowledgement, and the write of the result.

## What each change gains

| change | method | gain alone | kept |
| --- | --- | --- | --- |
| [Vector code](vector-cryptography.md) | paired | 561 to 487 µs | yes |
| Fat LTO with one code generation unit | paired, two runs | 523 to 476, and 441 to 398 µs | yes |
| The same with `opt-level = 3` for the last crate; with `opt-level = "s"`; thin LTO | paired | 441 to 394, 411 and 414 µs | no |
| Code in huge pages | paired, three runs | 2%, 2% and 6% | yes |
| The heap in huge pages | paired | 2%, for 0.3 MiB more in each node | no |
| mimalloc; a larger `tcache` in glibc | paired | 5% and 3% slower, with 0.8 and 0.4 MiB more | no |
| Four wake-ups in a row for a quiet node | paired | p50 56 to 36 ms and p99 115 to 84, for 2% more CPU | yes |
| The same with an interval of 22 ms instead of 16 | paired | The old latency, for 3% less CPU | at 20 ms |
| One pass over a proof's HTLCs; hexadecimal fields without allocation | not measured alone | Together they were about 2% of the profile | yes |

LTO had gained at most 2% [earlier](cpu-per-hop.md). We did not find out why it gains more now. A release build takes 260 s instead of 90, so there is a profile `quick`.

## Why cores stayed idle

Full runs of 3,500 nodes, one of each. The run queues held 100 to 800 threads in all of them.

| placement of the nodes' threads | idle and waiting for the disk | baseline phase, p50 |
| --- | ---: | ---: |
| any core | 19 and 20% | 530 and 1,049 ms |
| any core, all at nice 0; all at nice 5; the same without `SCHED_BATCH` | 23; 20; 19% | 2,189; 2,304; 1,155 ms |
| 8 random cores | 13% | 141 ms |
| **4 random cores** | 10% | 166 ms |
| 2 random cores | 9% | 217 ms |
| one core, chosen by measured load | 9% | 146 ms |

Our first guess, that the launcher's nice values mislead the load balancer, was wrong. Our explanation, from the scheduler's rules and not from a trace: above
85% utilization Linux stops searching for an idle core at a wake-up, and may pull the woken thread to its waker. A daemon's thread wakes hundreds at once, and
the balancer moves them back a few at a time. A thread follows its waker only if that core is in its affinity mask, so small masks end this. Random ones need no estimate of the load.

## Why the busiest senders were the tail

We had expected their route searches and onions. Their drivers ran for under 20% of the time. The load generator's four threads ran for 23% and waited for a core for 75%,
and the slowest payments spent 5 to 9 s between their result and the load generator. hyper hands a body to its reader one chunk at a time, and each result was
a chunk. So a connection delivered about one result for each pass over the load generator's whole queue, however busy its sender was.

Ready lines now share a chunk in both directions. The client polls a pipeline's connection and its reader in one task, and the launcher gives itself,
the ledger and the host daemon four times their former weight. These three were measured only together.

## The result

Three alternating full runs of `c55bb2d` and of `65506900` with LTO, on seeds 91 to 93. The first pair had a contended host.
[The manual](../docs/performance.md#the-mission-on-one-machine) has the command.

| nodes | `c55bb2d` | now |
| --- | --- | --- |
| 500, p99 | 23, 19, 18 ms | 26, 22, 17 ms |
| 500, CPU per hop | 807, 736, 710 µs | 782, 701, 646 µs |
| 2,500, p99 | 5,154, 251, 207 ms | 625, 188, 201 ms |
| 2,500, CPU per hop | 555, 565, 550 µs | 538, 519, 519 µs |

**The paired gains add up to about 130 µs, and the full runs show 17 to 46.** We had assumed that all the machines that report "AMD EPYC" are alike. But a later
full run with the portable backend forced had the same unit costs as one without: 69 µs for an onion layer and 47 for a proof, where the paired runs' machine takes 24 and 16.
So that machine lacks AVX-512 IFMA, and the vector code never ran on it. We infer this from the costs and did not read its flags. The other full runs were probably on the same type.
**The vector code has therefore not been timed at full size on one machine.** The second commit also has the sampled tracer and the relays, which with other additions had cost 18 µs in a paired run.

On such processors public keys take about 130 µs of a hop. A split key for verification, which saved 9 µs of 45 with AVX2 on a Xeon, and AVX2 ladders for a route's keys are the next steps there.

One run each at 3,000, 3,250 and 3,500 nodes, of which the middle one has this profile under attack:

| limit | measured | cores | p50 | slowest 1% |
| --- | --- | --- | --- | --- |
| About 130 µs of public-key operations for each hop | 476 µs | 75% computing, 15% kernel, 1% disk, 9% idle; 14 threads wait for each core | 206 ms, of which 134 wait for a node to run | 1,089 ms wait for a node to run, and 6 for the load generator |

The queue has moved from the load generator into the nodes, and payments now fail instead of waiting there: 95%, 95% and 87% settled. With the old load generator,
3,000 nodes settled 99.9% with a p99 of 5.8 s. In three later runs of 3,000 nodes without LTO, nearly all such failures were `node_overloaded`.

Those runs leave the core subsets in doubt. With 4, 8 and all cores for each node, 8%, 9% and 13% of the cores were idle, but 90.3%, 90.6% and 94.7% of the payments settled, at 538, 532 and
512 µs for each hop. The last had the least stolen time. The cores may be hyperthreads, whose idle time is not all lost. Repeat this comparison, and remove the subsets if it holds.

## Not built

| idea | why not |
| --- | --- |
| An incremental hash of a proof's HTLCs | The hashing is about 0.5% of the profile, and it would change what is signed |
| Reusing the host daemon's files in place of `fallocate` | The extents' metadata is about 0.5% of the profile. A reader of a recycled file would see other entries |
| Polling the ledger's client in a task of its own | Estimated at 1.5% |
| Reporting `settled` before the result's write | It would save one wake-up for each payment, but a restart could show `pending` again |
| Profile-guided optimization | A default build would need a profile in the repository, for one compiler version |
