# A host daemon that also delivers messages

## Problem

With [shared logs](shared-log.md), a hop at 2,000 nodes cost 620 µs, a third of it in the kernel. A node woke for each message, blocked
for the log server's answer, woke again, and then wrote to a TCP socket. Each record reached the disk twice, and again in every snapshot
of the server. Batches came from a fixed sleep that the launcher chose.

## Choices

The rejected options were judged on paper, not built.

| question | chosen | rejected |
| --- | --- | --- |
| Connections | TCP keeps the handshake and shows a peer's end. Messages move to two more streams under its keys, so that a fulfill can overtake a proof that awaits its write | Virtual connections in the daemon would repeat dialling, simultaneous dials and fencing |
| Storage | The daemon keeps every record since a node's snapshot on disk, and only their locations in memory | Tails in memory need private flushes, which double the bytes written. Asking idle nodes for a snapshot fails for dead ones, so compaction was needed anyway |
| Its log | The existing WAL, with the index as its snapshot and a hard link that keeps each old file | A second log format |
| Waking a node | The daemon reads an eventfd with `RWF_NOWAIT` | A futex cannot be combined with the API's sockets. A node could make a write to an eventfd block |
| Timers | A deadline in the shared header, which the daemon scans anyway | A timerfd costs a system call in most cycles |
| Its crash | Nodes keep their unconfirmed records and attach again | Exiting would restart thousands of processes at once |
| Batches | The least time between wake-ups follows the machine's utilization | A message rate says nothing about how fast the machine is |

## Measurements

`generate mission` on 32-core virtual machines, one run each. The first three rows, the next six and the last had different machines.

| nodes | set-up | CPU per hop | p99 before the attack | p99 under attack |
| ---: | --- | ---: | ---: | ---: |
| 2,000 | Shared logs | 636 µs | 142 ms | 186 ms |
| 2,000 | Host daemon, and no wake-up for a payment's first write | 562 µs | 46 ms | 104 ms |
| 3,500 | The same, with rings of 64 KiB for most nodes | 460 µs | 15 s | 17 s |
| 3,500 | Rings of 1 MiB that return to their start when empty | 423 µs | 235 ms | 7.3 s |
| 3,500 | Also `SCHED_BATCH`, here for every process | 412 µs | 81 ms | 8.5 s |
| 3,500 | Also mimalloc (not kept; 2.4 MiB for each node in place of 1.6) | 453 µs | 714 ms | 6.3 s |
| 3,500 | `SCHED_BATCH`, and no nice values (not kept) | 409 µs | 83 ms | 5.3 s |
| 3,500 | `SCHED_BATCH`, and each node pinned to four cores (not kept) | 418 µs | 107 ms | 1.6 s |
| 3,500 | `SCHED_BATCH`, and each node pinned to one core (not kept) | 429 µs | 98 ms | 1.1 s |
| 3,000 | As kept, on a contended host | 431 µs | 92 ms | 7.1 s |

A program with the same cryptography, rings and writes but no logic cost 260 µs per hop on that machine type, and also fell behind at the
full load, with a p99 of 8.6 s.

The profile at 460 µs, in µs per hop: X25519 97, the nodes' kernel time 49, Ed25519 48, the daemon 40, the allocator 37, the switch with
the protocol and admission 41, BLAKE3 and AES 21, the load generator 19, tokio 17, pathfinding 17 and the driver 15. The whole mission
needs about 320. Cryptography alone is half of that, and no other part is large enough to close the gap.

## Wrong guesses

- That a node's ring could be sized by its channel count. The busiest senders are leaves, and a full ring stops their commits.
- That a saturated hub caused the delays at 3,500 nodes. The busiest node used 18% of a core.
- That the machine was full. It was 16% idle with over 100 runnable nodes. A boot parameter suggests that its kernel packs tasks onto few cores, which we did not confirm. Pinning
  brought that to 8%, but a fixed assignment overloads single cores, and no pinned run met 250 ms.

## What an independent review found

It found no message that could precede its record. These were fixed: a rollback of the daemon's directory could pass unseen after its
counter was deleted or after a second rollback; an older release would have dropped a tail silently; a restore could leave a file under the
name of a later generation; a hostile node could block a thread with a descriptor whose close blocks, exhaust the daemon's descriptors in
flight, take every turn by attaching repeatedly, or make a thread spin. The node now supplies the descriptors, and no shard reads a socket.

Left: no limit on a user's write rate, no command that frees an abandoned log, no clean stop of the daemon, and a copy of a data
directory makes the running original reconnect before it is refused. The wake-up relies on Linux reporting an edge for each read of an
eventfd, which its manual does not promise; a test covers it.

## Not built

A standby host that receives the daemon's batches. Nodes use their own standbys. [Trunks](trunks.md) came later.
