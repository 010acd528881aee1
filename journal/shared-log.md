# A shared log for the nodes of one machine

[The host daemon](host-daemon.md) has replaced it.

## Problem

After [batching](batching.md), a 32-core machine still missed the 250 ms limit at 800 nodes (p99 570 ms; 102 ms at 600), with over half of its CPU idle. With the
data in memory it carried 2,500 nodes at a p99 of 120 to 144 ms. The disk was the limit by a factor of three.

A profile showed why a durable write is so slow there. The file system is ext4 without a journal, so each write also writes
the inode, whose modification time has changed: data, inode, flush. 400 processes that do nothing else reached:

| method | writes per second | CPU per write with 40 paced writers |
| --- | ---: | ---: |
| `O_DIRECT` with `RWF_DSYNC` | 16,000 | 196 µs |
| `O_DIRECT`, then `fdatasync` of another, unchanged file | 23,800 | 125 µs |
| `O_DIRECT` alone (not durable) | 37,800 | 99 µs |

The second method flushes the device without writing the inode. We did not adopt it. Nothing documents that syncing one file
makes another durable, and a kernel that skipped the needless flush would lose money silently.

## Designs

| option | verdict |
| --- | --- |
| Nodes write to the page cache, and a server journals the same bytes and replays them after a crash | Not built. The server would write into directories that a restore may have replaced, and writeback would compete for the disk |
| The server stores every node's whole log | Not built. A data directory would no longer hold a node's state, and idle nodes would pin old segments |
| The server stores only each node's newest records, and the node moves them to its own log in one write | Chosen. The server never touches a node's files |

Three details came from listing crashes.

- Writing several frames at once would break the rule that a gap is never a torn write. So a record's version became one of its
  entries, and a concatenation of records is now itself a record, written as one frame.
- A killed node can leave a request in the old socket, which the server may read after the restarted node's first ones. The first
  version let only the newest connection append to a log's tail. A review then showed that opening a file copy of a node's
  directory overwrote the original's tail. Each opening now has a tail of its own, which solves both. That left up to 32 KiB
  in the server for each kill, until the [library review](library-review.md#freeing-shared-tails).
- Starting without the server would silently make the disk stale. A marker file refuses that.

## Measurements

The first version had 64 KiB tails and 500 nodes for each server. It carried 1,500 and 2,500 nodes at 597 and 495 µs per hop, but with
a p99 of 420 and 583 ms. We suspected the server's snapshots of about 16 MB, and the allocation of its second file under load. With
32 KiB tails, 250 nodes for each server and both files allocated at the start, all changed together, 2,000 nodes had a p99 of 155 ms at
548 µs per hop. 2,500 nodes had 415 ms, most of it in the first 1.5 s of the attack.

It is off by default because it couples the nodes. It does not make the whole mission fit, which needs about 50 cores.
