# Ledger replication

An unreplicated ledger is a Raft cluster of one, so there is one storage format and one recovery path.

## Old and empty disks

Raft assumes that a disk never forgets. If a transaction is on replicas 1 and 2, and replica 1 returns from a backup and meets
only replica 3, the two elect a leader without it. A replica cannot tell a backup from its current disk, so whatever protects
against this must run at every start. These options were compared on paper:

| option | verdict |
| --- | --- |
| `openraft`'s `loosen-follower-log-revert` | The leader tolerates the reverted log, but the replica still votes with it |
| Rejoin as a learner under a new id | A membership change at every start, and no leader to make it after a full power loss |
| Ask a majority of the others | Unsafe with five: a forgotten vote or acknowledgement may be known only to the candidate or leader that was not asked |
| Ask all others, and adopt the highest vote and the newest log before Raft starts | Chosen. Raft never sees a reverted log |

The cost is availability: a restarted replica waits while any other is unreachable. With three replicas no safe rule avoids
that. With five, recovery with incarnation numbers could, at the price of changing every Raft message. `trust_local_disk` lets
an operator supply the knowledge that the replica lacks; it is off because a wrong use loses confirmed transactions.

The claim that a replica cannot tell was too strong: ledger-stale-disks.md adds evidence from outside the disk.

## What reading `openraft` 0.9.26 changed

- A replica whose stored vote is its own committed one resumes as leader without an election. On a stale disk it would reuse
  log ids, so the catch-up stores the vote as uncommitted.
- The purge after a snapshot installation is issued without waiting for the state machine. A durable purge could precede its
  snapshot, so purges are not logged and never pass the stored snapshot.
- The commit index is not stored, so a new or restarted leader commits an empty block before it answers.
- Each linearizable read creates a network client and drops the slower calls at the quorum. A connection per client would mean
  a handshake per read, so a task owns each connection.

## Heartbeats of a deposed leader

A node treats a heartbeat as proof that its channels were open when it asked. A lease would depend on clocks, which a suspended
machine breaks. The leader instead confirms with a majority after it receives a batch of requests and before it answers.
The first test of this passed without the confirmation, since short ticks keep an isolated leader blocked in a commit. It now uses
a long tick, and fails without the confirmation. The stale-disk test likewise fails without the catch-up.

## Resuming the clock

The first version resumed ticks 300 ms after a restart, which is the longest reconnection interval. That guess was wrong at scale.
With 5,000 clients, an unoptimized build and a loaded 2-core machine, the handshakes took 5 s and about 100 ticks of 50 ms passed
before most clients could have registered a preimage. The first tick now also waits for the handshake backlog, for at most 10 s.
In a rerun at a load average of 28, the handshakes took 14 s: the clock stayed at its tick for the full 10 s, and about 40 ticks
passed before the last clients connected. The handshakes of a burst advance together, so few complete early. Limiting their
concurrency would finish some sooner, but would let idle sockets occupy the limit; it was not tried.

The clients in both runs were `cargo run -p sablewire-ledger --example connections`, against 40,000 channels.

## Failover within a second

A restarted node needs a heartbeat before it uses a channel. With three replicas under random faults that took up to 4.3 s.

| cause | change |
| --- | --- |
| `openraft` waits for the lease, then the election timeout, then its next timer tick: 1.5 to 2.4 s with our settings. Lowering them also lowers the timeout of an append, which is its heartbeat interval | Its timers are off, and ours trigger heartbeats and elections. The timeout is 300 ms |
| A candidate with the shorter log costs a further round | Replicas support only a candidate with a greater (log, index) |
| Without a pre-vote, a follower that returns from a pause or an isolation deposes the leader | A pre-vote |
| A client left a silent leader only after its next heartbeat and a 4 s timeout, while the successor's ticks ran | Standby connections |

We first designed a client that dials the other replicas when an answer is 250 ms late. It needed probes for submitted
transactions, whose receipts can take minutes, and did nothing for idle clients. Standby connections cost an idle socket per node
on each follower, and also move the handshakes out of the failover.

| on 2 shared cores | before, release build | after, unoptimized build |
| --- | --- | --- |
| 16 nodes, 9 replica faults, with node restarts during each: the restarts that met an election | 1,265 to 2,170 ms | 369 to 555 ms, two runs |
| `random-faults --nodes 40 --count 90 --duration-ms 20000 --rate 40 --ledger-replicas 3`, maximum | 2,189 ms | 513 ms |
| The same without the attack rows | 1,969 ms | 176 ms |

A fault costs time only if it hits the leader, and which replica leads differs between runs, so the first row is the fair one.

An earlier run of the second row was far worse: 15 returns above 1 s, and 4 more not seen within 5 s or before the next fault. Builds
were saturating the machine, and an API took up to 1.6 s to answer, but the log also showed one block in 5.6 s. We had left the
append timeout just below the election timeout, and a quorum that is slower than that commits nothing. Confirmations of leadership
could also fill the queue to a slow replica. Appends now have 5 s, and confirmations skip a backlog. We did not reproduce that
load afterwards. A vote must still return within the election timeout.
