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
It is not built.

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

## What is left to try

Fewer wake-ups matter more than cheaper ones. Next: skip the `timerfd_settime` when a deadline only moves later (four calls
per forward now); let a small node sleep a few milliseconds to gather messages when the machine is busy; order the hot
functions by a profile; the per-machine log writer.
