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

- **The author's signature is redundant.** Only the author may submit, its session is authenticated by the same key, and no block stores
  the signature. We had planned to verify it on the pool. A funded identity could then have filled the pool for free, with new claims and bad
  signatures. It is now verified only for a relayed response. The pool has the statements, and the signatures of a close.
- **`openraft` 0.9 has one append in flight for each follower,** of at most 16 entries as we had configured it. A commit therefore takes one
  to two round trips, and ticks arrive in groups. The limit is now 4 MiB. Confirmations have a second connection, without a limit of one.
- **It also syncs once for each entry.** Proposals no longer wait for the disk, so a slow one would have kept the pipeline full. An entry
  now holds all blocks that arrived during the previous write, which is the only change of storage format 5.
- **The depth is 400 ms.** A leader that is cut off keeps proposing ticks without the claims that cannot reach it, and commits them if it returns in
  time. A receiver's margin must cover that, so the depth does not grow with `election_timeout_ms`.
- **A connection continues before its answers are confirmed.** Otherwise a claim would wait two round trips behind its node's heartbeat.
- **A batch whose signatures are pending blocks only its own connection.** A statement is signed before its query is handled, not after, so
  that the answer keeps its position among the connection's events. If a tick changes the statement meanwhile, the thread signs it again.
