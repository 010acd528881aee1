# CPU and disk per hop

The goal was the whole mission on one 32-core machine, at no more than 0.7 of the unbatched sum of unit costs. We are far
from it. This entry records where the time goes and what each attempt gained. All machines were AMD EPYC virtual machines.

## Roofline

`sablewire benchmark roofline` gave 389 to 433 µs per hop in eight runs, so the goal is about 285 µs. Its operations run in a
loop with warm caches. The mission has about 95,000 hops/s, which leaves 337 µs per hop on 32 cores.

## The first limit is the disk

With 2,000 nodes (8,000 payments/s) on 32 cores, median latency was 1.6 to 2.3 s while 40% of the CPU time was I/O wait and
1,600 processes were blocked in a write. The virtual disk has one queue and completed about 28,000 durable writes a second.
Even 1,000 nodes saturated it (p99 3.8 s). Without a queue at the disk a hop makes 1.57 writes, so the mission needs about
150,000 a second.

To bound what any better storage design could gain, we put the data in memory (not durable; for diagnosis only):

| nodes | honest p99 under attack | CPU per hop | idle |
| ---: | ---: | ---: | ---: |
| 2,000 | 89 ms | 712 µs | 7 to 12% |
| 5,000 | 19 s | 580 µs | overloaded |

So a per-machine log writer would at best raise one machine from under 1,000 nodes to about 2,000. It would not reach 5,000.
It was [built later](shared-log.md).

## The second limit is cold caches

We had expected cryptography and system calls to dominate. In the profile of the 2,000-node run, X25519 is 11% of the busy
time, Ed25519 14%, the kernel 27%, the allocator 6% and pathfinding 2%. The rest is spread over hundreds of functions, each
under 1%; trivial ones such as `clock_gettime` and `fdget` rank as high as encrypting a frame. That is the signature of cache
and TLB misses: a node handles one message per wake-up, and thousands of other processes run between two wake-ups. The same
code costs 38 µs per forward in a saturated hub, cryptography included, where it runs warm and in batches.

## Attempts

| change | measurement | gain alone | kept |
| --- | --- | ---: | --- |
| verify with `ed25519-dalek`'s AVX-512 IFMA code | 26 µs against 49 (its AVX2 code), 44 to 50 (`graviola`) and 58 (`aws-lc-rs`, on a busier machine). 2,000 nodes: 673 to 705 µs per hop against 700 to 718 | 2% | yes |
| batch verification | 16 to 18 µs each in a batch of 16, 23 in a batch of 2. Small nodes have batches of 1, and a busy hub has one signature per 60 forwards | not tried in a node | no |
| settle delay 0, 100, 250, 500 ms | 40 nodes, 1,000 payments/s, 2 cores, three runs each: 590 to 615, 536 to 560, 516 to 536, 504 to 540 µs | 7% at 100 ms, 13% at 500 ms | 100 ms |
| settle delay 500 ms at 1,000 nodes | 823 µs against 844, one run each | 2% | no |
| thin LTO | 1,500 nodes in memory, three runs: 676 to 680 µs against 669 to 723 | none | no |
| static, position-dependent executable | the same runs: 617 to 624 µs, and 0.8 MiB per node instead of 1.2 | 8% | no |

The settle delay adds up along the route before the receiver sees `settled`. At 500 ms that is 2 s on four hops and needs a
longer registration timeout and expiry, for 6% more. The static executable lets all processes share branch predictions, since
their code has the same addresses. It gives up address randomization in a daemon that holds keys and parses network input, so
it is not the default. For a test network:

```sh
RUSTFLAGS='--cfg curve25519_dalek_backend="avx512" -C relocation-model=static -C target-feature=+crt-static' \
    cargo build --release --target x86_64-unknown-linux-gnu
```

## Wrong guesses

- That halving the cost of verification would give 10%. It is 9% of the profile, and cold AVX-512 code gains less than warm.
- That delayed settles would remove nearly every second proof. They remove about two thirds of them (1.37 proofs per hop),
  but writes fall less, to 1.57, because the sender's result and the receiver's settle each need their own.

## Second round

Single runs vary by about 10%, so the small gains below are estimates from the profile and the unit costs.

| change | measurement | gain alone | kept |
| --- | --- | ---: | --- |
| [batching](batching.md) | 40 nodes: 504 µs, and 335 at 20 ms | about 30% | yes |
| no address randomization for test nodes, set by the launcher | 700 nodes: 741 µs against 831. 40 nodes: 456 against 563, and 486 against 520 | 7% to 19% | yes |
| the receiver's onion layer keyed by the invoice, with a cache of decompressed keys | 40 nodes: 504 µs against 515. It saves two X25519 operations, 61 µs, per payment | 2% to 5% | yes |
| the first 384 KiB of a log allocated at once | not measured alone | | yes |
| fat LTO with one code generation unit | 2,500 nodes in memory: 487 to 491 µs against 495 to 554. 40 nodes: 346 to 399 against 364 to 389. The build took 200 s instead of 69 | 0 to 2% | no |
| one ephemeral key for a whole onion | on paper 4 to 7 µs per hop, and the key would link the hops | | no |

With batching at 40 nodes, the kernel is 35% of the busy time, X25519 20%, Ed25519 11%, tokio 5% and the allocator 5%. The whole mission
on 32 cores needs 337 µs per hop, and we have about 500 at saturation. Cryptography and the kernel alone are about 310 of those.

## What is left to try

Smaller records, which are about 3 KB per hop; ordering the hot functions by a profile; sending from the driver without a task switch.
