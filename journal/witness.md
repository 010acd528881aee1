# Telling a restart from a restore

**Problem.** A node could not know whether its disk was current, so it treated every start as a possible restore. One
silent peer then kept cancelled invoices `outcome_unknown` and failed payments `pending` after a plain restart. In the
other direction, a copy made just before a settlement showed its invoice as `open`.

## Evidence

| Event | What reveals it |
| --- | --- |
| Files copied from a running or killed node | Their inode numbers and birth times differ from those in `wal.origin` |
| Rollback in place, an old copy of a stopped node, an old shared log | The counter in tmpfs is ahead |
| A damaged last record | The counter; after a clean stop, the position in `wal.origin` too |
| A deleted `uses-shared-log`; `restore` | A flag in `wal.origin` |
| A second copy on the same machine | The counter's lock. The copy does not start |

Nothing local reveals a rollback of the whole machine, or an old copy of a stopped node after a reboot or on another
machine. The ledger and the peers cover those.

## Options

All were judged on paper, against the cases in `crates/store/tests/wal/witness.rs`.

- **The counter's name.** The node id confuses two networks with equal seeds, and the path a new network in a reused
  directory. The WAL's random id alone confuses independent copies of a directory that has no origin file yet. A random
  id in the origin file misses the return of a copy from before that file. The name is therefore derived once from the
  WAL's id and the path, and then stored.
- **The counter's value.** A position alone is not enough: once an old copy has run, the longer original lacks the
  copy's records. The value starts with an epoch, which the opening of a copy raises. The counter takes the new epoch only
  with the first write, so a copy that fails to start does not make the original stale.
- **The origin in the WAL or beside it.** A separate file leaves the WAL's format unchanged, and can be written before
  the caller has decoded anything. It is rewritten only when it changes, so a restart after a crash adds no sync.
- **Deleting counters.** A clean stop cannot delete its counter, which is what reveals an older copy afterwards. Any
  starting process collects garbage instead, at most once in ten minutes, and deletes the counters that two consecutive
  collections found without their directory.
- **A damaged last record without a counter.** Calling it stale would make every torn write of a power loss a data loss.

## When the witness itself fails

A counter that was truncated under a running node raised SIGBUS. One byte of `0xff` made an intact disk `stale`, and eight
overflowed the epoch at every start. A deleted counter or a directory of mode 0755 turned the witness off in silence.

- **A mapping or `pwrite`.** The mapping cost no system call, but surviving a truncation needs a SIGBUS handler, and four
  separate stores cannot carry a checksum through a kill. One `pwrite` of 68 bytes solves both and removes the `unsafe` block.
  It took 0.68 to 0.99 us of CPU time in a hot loop (three runs of 500,000 calls, on 2 busy cores), beside a commit that already
  waits for a disk. Its cost with cold caches was not measured.
- **Only a write raises the counter.** An opening used to store its own position, so a copy that was opened twice outranked
  the original, and a counter could match a disk that none of its holders had written. The counter now also holds the highest
  epoch taken, and any directory that opens after another takes the next one. Whichever version writes then makes all others
  stale, and a matching counter's free lock proves that the disk's last writer has ended.
- **Another boot id.** Discarding such a counter was a wrong guess. It is written after the record is durable, so it can lag
  but never lead: it proves a loss in any boot, and only a match needs this boot.
- **Counters without a checksum,** from version 0.2.0, count as damaged. Trusting them would keep the faults above, and
  ignoring them costs what one reboot costs.
