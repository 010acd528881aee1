# The write-ahead log

## Problem

A hop forwards after one durable write, and 5,000 nodes share one disk of 8 GiB. The log must cost one device write and
one flush per record, stay near 1 MiB for a small node, and never mistake damage for the end of the log: a node that
silently forgets a proof would sign a second one under the same sequence.

## How to make a write durable

Measured on a shared, loaded 2-core VM (ext4, virtio disk with a write-back cache and no FUA). Times are µs per
1,000-byte record, one figure per run.

`cargo run -p sablewire-store --example append_cost`, dev profile, snapshots included:

| mode | wall | CPU | disk |
| --- | --- | --- | --- |
| `O_DIRECT` with `RWF_DSYNC` | 206, 213, 202 | 73, 75, 74 | 826 KiB |
| buffered write, then `fdatasync` | 184, 214, 199 | 72, 83, 79 | 2,256 KiB |

Bare `O_DIRECT` writes from a script:

| variant | wall | CPU |
| --- | --- | --- |
| `O_DSYNC`, blocks already written | 224, 171 | 80, 53 |
| `O_SYNC`, blocks already written | 216, 155 | 78, 51 |
| `O_DSYNC` after `fallocate` | 269, 187 | 97, 65 |
| `O_DSYNC`, growing file | 285, 363 | 112, 131 |
| no sync (not durable, for reference) | 92, 101 | 33, 50 |

Two guesses were wrong. Direct I/O was expected to be clearly cheaper, but its CPU gain is within the noise: the write
and the flush are two device requests either way. And `O_SYNC` cost no more than `O_DSYNC` on this file system. We still
pass `RWF_DSYNC` to each write, since rustix defines `OFlags::DSYNC` as `O_SYNC`, which obliges a file system to commit
the modification time.

Direct I/O is the default because of space. Writeback rewrites whole pages, so a buffered record must be padded to
4 KiB to keep a torn write away from its confirmed predecessor; a direct record is padded to 512 bytes. Files grow by
written zeros, in the same write as the record that needs the space.

## Layout

| option | verdict |
| --- | --- |
| Numbered segments, with a snapshot file replaced by rename | Not built: every snapshot allocates blocks and syncs the directory |
| One circular file | Not built: a growing snapshot can collide with the live tail |
| Two files used alternately, each starting with its snapshot | Chosen: no metadata change in the steady state |

Three details came from asking what recovery cannot tell apart.

- A torn snapshot must fall back to the other file, and a damaged one must not. So an empty commit marker follows each
  snapshot in a separate write. A later frame of that generation anywhere in the file proves damage.
- Files are reused without erasing, and records contain onion bytes that peers choose. A peer could align a forged
  frame header to a sector and have it read as a record, or as proof of corruption. Each log therefore has a random id
  in every header, which peers never see.
- Recovery scans every sector instead of following lengths. That finds valid frames after a destroyed header, and lets
  a directory move between devices with different alignments.

Damage that destroys only the last record is indistinguishable from a torn write. Telling them apart needs a second
write per record. The node treats the result as a stale disk and catches up from its peers.

## When to snapshot

After 320 KiB of records, twice the snapshot's size, and 256 records. The last condition scales the log with the write
rate without a clock, since a busy node's group commits are large. It is waived at 16 MiB to bound the replay time.
