# Recognizing a stale ledger disk

An unreplicated ledger served an earlier state after its WAL was truncated or its directory restored. A replica had the opposite
fault: it distrusted every disk, so one restart while another replica was gone stopped the service. Both need evidence from outside
the log. The options were compared on paper, and each accepted kind of evidence has a test.

## Local evidence

The nodes' witness (witness.md) supplies a counter in tmpfs and the identity of the files. The ledger uses it more strictly:

- It records no clean stop, because a cold backup would then pass as a moved directory. A move to another machine needs
  `trust-disk`. A copy whose position equals the counter needs nothing.
- For a replica, missing evidence is not enough. A reboot and a restored volume snapshot look the same, and the surviving peer
  cannot know what the replica acknowledged to the missing one. So a rebooted replica still waits for all others, unless
  `trust_disk_after_reboot` is set. The finding is stored, or the next start would accept the counter that this one created. A
  crash between creating the counter and storing the finding still hides it.
- An unreplicated ledger cannot wait, so it starts after a reboot. It also writes its log length beside the key file, without a
  sync, since a lower value is safe.

An old copy that the operator had trusted, and that a node then stopped, made the complete copy look stale: its start and its
empty blocks had advanced both the counter and the length. Undoing them when the node's proof arrives was rejected, since the
copy may have confirmed a transaction by then, or may be stopped by the operator instead. So a directory that the counter does
not vouch for leaves no evidence until its first request. A heartbeat counts as one: its sender now holds a checkpoint that would
stop the complete copy. Replicas are unchanged, because they confirm entries to each other.

## Replaced disks

The first design let a replica join on its witness alone. Counterexample: replica 0 runs on a replacement machine, commits an entry
with replica 2, and is then started on its first machine, whose witness is satisfied. With replica 1 it elects a leader without the
entry. A catch-up reaches every replica anyway, so it now raises an incarnation number on each, and an intact replica asks a majority
for its own number. Raft's messages do not change.

An intact replica adopts no newer log: replacing its log could remove entries that the leader has counted.

## Checkpoints

| option | verdict |
| --- | --- |
| The node compares ticks or heights | A rolled-back ledger passes any height while the node is away |
| A hash chain | To check an old checkpoint, the ledger would keep a hash per block forever |
| A random epoch id for each start of service, and the height | Chosen: 16 bytes per epoch, and one signature per block |

The checkpoint travels in the same message as the event that it covers. A client presents it after the session is accepted, since a
standby connection's request can be minutes old. The leader confirms its quorum before it judges one, so a deposed leader does not
mistake its successor's checkpoint for a loss. After `--allow-data-loss`, anyone could stop the ledger again with an old
checkpoint, so each carries the number of accepted losses.

## Under random faults

Three replica processes started from directories of format 1, one of them lagging and one deleted, at 10 ms ticks. A client made
transfers and checked its exact balance after each. The first version stalled within a few faults: it wanted the counter to equal
the log's position, but SIGKILL often lands in the sync, before the counter advances. The in-process tests stop a replica only
between writes, and had passed. The log may now be one write ahead.

After that fix, 100 faults kept all 500 transfers: 57 zeroed, empty, copied or overwritten disks, and 43 restarts of one or two
intact replicas while the third was down. After those 43, two transfers were confirmed in a median of 0.98 s and at most 1.34 s
(one run, an unoptimized build, 2 cores at a load average of 15).
