# The host daemon's share of a hop, and a hub behind it

## Problem

The daemon took 24 µs of a hop. Each cycle scanned all sessions twice, and a payload was copied five times. A hub behind a daemon verified and signed on one
thread, and [trunks](trunks.md) would have made that true of all its peers.

## The hub

| option | result |
| --- | --- |
| The connection's task verifies and signs, as on TCP (not built) | Workers would share the ring, and every message of a lightly loaded hub would cross threads twice |
| Fork and join within a cycle (not built) | The switch and the workers never run at the same time |
| **Workers verify one batch while the driver handles the previous one, and the driver helps with what is left** | Kept. A batch of under 32 operations stays on the driver, so no mode has to change |

Signing forks and joins, because a record's messages follow it in the same cycle. Encryption stays on the driver: it is 0.7% of a profile, and keeps
a stream's nonces and credit on one thread. The messages of one cycle to one peer now share a frame.

`benchmark hub --hub-cores 0-5 --peer-cores 8-31 --warmup-ms 1000 --duration-ms 2500 --in-flight 128` on a 32-core EPYC machine, three runs at `9cd737f7`:

| hub | forwards per second | cores busy |
| --- | --- | --- |
| `--host-daemon`, with `worker_threads=0` for the earlier design | 12,484, 17,228, 13,975. Two runs shed payments | 0.9 |
| `--host-daemon` | 29,973, 31,908, 31,403 | 1.8 to 1.9 |
| TCP and its own log | 61,903, 64,575, 59,408 | 3.9 to 4.0 |

The hosted hub now waits for something other than its cores. The likely cause, not tested: one ring of input, about 900 adds, gives over 3 MiB of records and messages,
but the ring to the daemon holds 1 MiB. The driver then waits for several cycles of the daemon, and the workers idle. 

That ring now has 8 MiB. With the first group of [changes to the serial path](serial-path.md), three alternating runs on an idle Zen 3 rose from 28,082, 26,443 and 28,334 to
49,594, 49,301 and 53,013. A profile then showed the driver saturated at 21 µs for each forward, 5 of them in ladders. With one batch ahead, the workers presumably idled whenever a ring held
only fulfills, and the driver helped with the next. Up to four batches now wait, and the driver verifies only when it has nothing else to do.
With that, the second group and a release build, the rate is 71,400. The driver still decrypts, decodes, encodes and encrypts.

## The daemon

`perf record` of `generate mission --nodes 250` on four shared cores, at 525 µs for each hop. The daemon had 8.4% of the samples. Most were in the kernel: waking nodes, about
15 µs each, and the write.

| change | ceiling in that profile | gain | |
| --- | ---: | ---: | --- |
| A short loop loads the sessions' cache lines before each scan, and the first scan skips an empty ring at once | 4.5 µs | 2.8 and 3.6 µs | Kept. Samples in the daemon's own code, in two pairs of simultaneous runs of 150 nodes: 1,131 to 841, and 1,353 to 982 |
| The second scan visits only the sessions that the first found active | 1.5 µs | | Not built: about 40% are active, and a missed one would stall a node |
| Fewer copies in the daemon | 1.9 µs, for all its copies of records and payloads | | Not built. The copy out of a ring must stay, because the node can change those bytes |
| Settles wake no node for up to 96 ms, and that time counts towards `settle_delay_ms` | | 1.3% of the CPU, from −0.6 to 2.5% in six simultaneous pairs; 2% of the wake-ups | Not kept: [the patch](deferred-settles.patch). A receiver would see `settled` 100 ms later |

## Wrong guesses

- That settles cause half of a forwarder's wake-ups: one for the message, and one for the timer of `settle_delay_ms`. With them deferred, the daemon woke 1.15 nodes for each hop: 80% for
  an add, a fulfill or another urgent message, 15% for a write that a node awaited, 3% for a timer and 2% for a settle. The total had barely changed, so the pause between wake-ups
  had already merged them. Nodes switched context 2.5 times for each hop. The others are API requests, the ledger and preemptions, which the daemon does not pace.
- That the second scan finds its cache lines warm. The thread sleeps through the write between the two.
