# A pipelined sequencer

## The problem

One thread ran Raft, the WAL, signatures, snapshots and requests. It waited for a majority before each batch of 256 inputs and
again for each block, on a connection that carried one call at a time. With replicas 70 to 150 ms apart, a tick of 25 ms
took several round trips, and signatures were 77% of the thread under registrations.

## Options

The first two were rejected by reasoning.

| option | problem |
| --- | --- |
| Propose ahead, and answer from the committed state | The mempool, grants, disk tokens and claims each need the effect of the blocks in flight. A claim's duplicate, in particular, is safe only if the first will be paid |
| A leader's lease in place of confirmations | It depends on clocks, which a suspended machine breaks |
| Apply at the proposal, and hold the outputs | Chosen. The service runs exactly as in the simulator: propose, apply, next request. The switch treats its WAL in the same way |

The cost is a second copy of the state on the leader, made at its election. In return the committed copy belongs to no request, so its
thread can spend as long as it needs on a snapshot, and a failed leadership needs no undo.

A block that was proposed after a request also confirms the leadership for it. A separate confirmation is needed only between blocks.

## Details that mattered

- **The author's signature is redundant for claims.** Only the author may submit, its session is authenticated by the same key, and no block stores
  the signature. We had planned to verify it on the pool. A funded identity could then have filled the pool for free, with new claims and bad
  signatures. Claims and settings therefore rely on the session. At first all transactions did, which was wrong: a node that returns to a memory
  snapshot repeats its AES-GCM nonces, and a relay that has both ciphertexts can forge messages (reasoned, not demonstrated). The pool verifies
  every transaction that moves funds.
- **`openraft` 0.9 has one append in flight for each follower,** of at most 16 entries as we had configured it. A commit therefore takes one
  to two round trips, and ticks arrive in groups. The limit is now 4 MiB. Confirmations have a second connection, without a limit of one.
- **It also syncs once for each entry.** Proposals no longer wait for the disk, so a slow one would have kept the pipeline full. An entry
  now holds all blocks that arrived during the previous write, which is the only change of storage format 5.
- **The depth is 400 ms.** A leader that is cut off keeps proposing ticks without the claims that cannot reach it, and commits them if it returns in
  time. A receiver's margin must cover that, so the depth does not grow with `election_timeout_ms`.
- **A connection continues before its answers are confirmed.** Otherwise a claim would wait two round trips behind its node's heartbeat.
- **A batch whose signatures are pending blocks only its own connection.** A statement is signed before its query is handled, not after, so
  that the answer keeps its position among the connection's events. If a tick changes the statement meanwhile, the thread signs it again.

## Results

`sablewire benchmark ledger --duration-ms 15000` with 1,000 clients, on 8 cores of an idle EPYC for the ledger and the clients together. Three
alternating runs of each. "Before" already has the rule of ledger-claims.md, without which the first row is limited to 409 a second.
"Regions" is `--replica-round-trips-ms 70,110,150`.

| load | before | after |
| --- | --- | --- |
| 10,000 claims/s, 1 s ticks | p99 1,066 to 1,081 ms, on 1.1 cores | 1,060 to 1,074 ms, on 0.7 cores |
| 50,000 claims/s | Not finished after 36 s | p99 1,401 to 1,466 ms |
| 10,000 claims/s, 20,000 duplicates/s and 20,000 unfunded/s | p99 1,995 to 2,287 ms | 1,126 to 1,146 ms |
| 25,000 claims/s, 25 ms ticks | 15 to 17% of the tick rate | 100.0%, p99 36 to 37 ms |
| Regions, 25 ms ticks, 2,000 claims/s and 2,000 queries/s | Not finished after 36 s | 100.3 to 101.1% |
| The same, and the leader is killed | 3% of the tick rate in two runs; one did not finish | No tick for 0.9 to 1.3 s |

These runs have all changes together, and the ledger crate's release build at level 3 in place of 1. We did not measure the pipeline, the
dropped signature and the build level separately. The leader's memory in the first row rose from 79 to 114 MiB.

Our first measure of the tick rate used the times at which the monitor sent its requests. Against a backlog it showed 10,946%.

## Snapshots

Encoding on another thread was not enough, because the write held the log's lock. With 400,000 channels, 2 million registrations and three
replicas on one disk and 4 busy cores, the longest time between ticks in a run with one snapshot was 752 ms. The state now goes to the unused WAL file in chunks, without the lock, and the
block with the header follows last. The format is unchanged. In a run with timers, the chunks took 560 to 663 ms and the lock was held for 7 to
16 ms. One other run had an election near its snapshot, at a load average of 700; we did not find its cause. No idle machine has run this case.

## Sharing the thread

| attempt | what was wrong |
| --- | --- |
| Self-clocked fair queueing, as in the mempool | Equally busy connections get equal tags, so a new request waits for a whole round of them (read). |
| Virtual time that advances by the cost over the number of queued items | It overshoots while a burst drains: a cheap request waited for 360 of 1,000 expensive ones. The queue now follows each connection's fluid schedule, and the request waits for none. A connection above its share now waits for its excess |
| Equal shares for funded connections | 1,000 senders of duplicates leave a hub 1/1,001 of the thread (read). Claims now get 64 shares until they turn out to be unpaid |
| One share for everything else | With paid claims saturating starved cores, the monitor's heartbeats waited 0.9 s, and a node's claims wait behind its own heartbeat. Each funded connection now has an allowance |

About 10,000 funded connections could spend the whole thread from their allowances. Claims then get an equal share again.

## What remains

- A new leader copies the state before it serves. With 400,000 channels and a million registrations, all clients were served 3.1 to 3.3 s after
  the kill, on 4 overloaded cores. Followers could keep the second copy current, for twice the memory on each.
- A block is applied in one piece, which delays heartbeats by up to 0.7 s at 50,000 claims/s and 1 s ticks.
- The WAL's appends still block Raft's thread, so a disk that stalls for `election_timeout_ms` causes an election. A follower also installs a
  received snapshot on that thread.
- The simulator's ledger neither pipelines nor fails over, so only the process tests cover the held outputs.
