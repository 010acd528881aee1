# Finished payments and invoices on disk

## Problem

Release 0.2.0 kept the newest `history_limit` payments and invoices in memory and in every snapshot.

- With a limit of 1,000, 1,100 failed probes evicted a settled payment. Its repeated request became a new payment, which
  failed with `invoice_expired`: a wrong answer.
- A sender and a receiver grew from 2.3 MiB each to 34.2 and 31.4 MiB over 40,000 payments, 1.6 KB per payment together.
- Expired invoices stayed `open`, and counted against the limit on open ones until an amortized eviction ran.

## Options

`benchmarks/redb` runs both stores on 200-byte records with two random keys, in durable batches of 256:
`cargo run --manifest-path benchmarks/redb/Cargo.toml -- segments|redb NEW_DIRECTORY COUNT`. redb 4.1 had a cache of 1 MiB and quick
repair, without which the start after a crash reads the whole file. These are single runs at opt-level 2 on two heavily loaded
cores with a warm page cache. The byte counts are exact, and the times are rough. Merges are included.

| | Segments, 10,240 | redb, 10,240 | Segments, 204,800 | redb, 204,800 | Segments, 2,048,000 |
| --- | --- | --- | --- | --- | --- |
| Bytes written per record | 715 | 1,718 | 1,256 | 13,981 | 1,634 |
| Bytes stored per record | 255 | 595 | 255 | 952 | 255 |
| CPU per record, µs | 4.9 | 12.0 | 6.0 | 38.8 | 8.3 |
| CPU per miss, µs | 0.4 | 1.2 | 0.6 | 4.0 | 0.6 |
| CPU per hit, µs | 9.8 | 4.0 | 12.3 | 10.5 | 15.3 |
| Anonymous memory of the process, KiB | 528 | 1,468 | 1,548 | 1,680 | 8,436 |
| Reopening, ms | 0.06 | 21 | 0.3 | 28 | 12.5 |
| Descriptors | 4 | 1 | 5 | 1 | 8 |
| Syncs; writes, for 40 batches | 104; 139 | 95; 4,333 | | | |

Neither has a thread of its own, and both need one while they write.

At the target, 5,000 nodes finish about 60,000 records a second. Scaling the first two columns, that is about 600 syncs a second for either store,
43 against 103 MB/s of writes, 20,000 against 5,000 descriptors per archive in use, and 4.5 GiB more memory for redb.

## Choice

Sorted immutable segments. redb wins on hits, descriptors, memory beyond about 200,000 records, and code to maintain. But a
copy-on-write B-tree rewrites a page for nearly every random key, and misses are far more frequent than hits. It would also
be a second commit point, which can be ahead of the WAL or behind it after a rollback. The list of segments is a few
hundred bytes inside the snapshot, so the WAL stays the only commit point, a backup is a list of open files, and the simulator
runs the same code over a map of byte vectors.

Rejected on paper:

- **The forward history's segments, unmerged.** They have no index by key, and a miss would probe a filter for every batch.
- **One archive with priorities.** Dropping failures would rewrite the settled records around them. Four archives drop whole files.
- **A second version of a revised invoice.** If the newer file is dropped or damaged first, the old `cancelled` returns. Only a
  data loss revises an invoice, so that one stays in memory.
- **One expiry watermark for all dropped records.** A single invoice that never expires would make every later payment a conflict.
  Retention therefore copies unexpired records forward, and the watermark stays in the past.
- **Refusing to start without a file.** That would put channel funds at risk for the sake of old receipts.
- **A status `expired`.** `cancelled` already means unpaid and unpayable, clients handle it, and it already is provisional until
  the disk is verified.

The filter has 12 bits per key, and a test holds it under 0.6% false positives per segment. With 16 bits, ten million payments
would need 40 MB in place of 30, too close to the target of 64 MiB.

## Mistakes

- `accept_htlc` read its invoice again by index, from memory only. A second HTLC for an archived invoice was a panic. A directed
  test with a batch size of 1 found it, and the campaign uses that size.
- An expired invoice that lacked the lease tried again at the next tick, by which a short lease had ended again. The heartbeat
  that renews the lease now cancels it.
- The first two flood tests repeated one invoice without a key. Such requests join the pending payment, so they made too few
  failures to reach any limit.

## Result

`finished_payments 40000`, one run each of unoptimized builds on the same loaded machine:

| | 0.2.0 | Archives |
| --- | --- | --- |
| Anonymous MiB of sender and receiver, idle | 2.3, 2.3 | 2.4, 2.4 |
| After 4,000 payments | 5.5, 4.1 | 5.0, 3.5 |
| After 40,000 | 34.2, 31.4 | 5.9, 4.8 |
| Duration | 39 s | 47 s |
| Sender's restart | 741 to 827 ms | 803 to 964 ms |
| Repeated key, median and p99 | 0.5, 6.9 ms | 3.2, 14.3 ms |

The restart did not improve at this size. It replays up to 16 MiB of WAL, however many payments are archived.

## What else grows with payments

The two records account for 1.6 of the 1.7 KB per payment that the mission showed. From reading the code, the rest is bounded,
but fills slowly:

- The settle log keeps 512 settles of about 104 bytes for each channel direction. That is 104 bytes per settled hop until it is
  full, and 4 GiB if all 80,000 directions fill. Every snapshot repeats it.
- Replay tags stay until their forwards expire. Reputation has an entry per pair of channels in use, and the router one per
  channel direction that it has tried.
- The archives' filters and block tables take about 5.5 bytes per payment at both ends together, until retention starts.

A mission of 30 minutes on 1,000 nodes, with 7.1 million settled payments, showed that this list matters. The nodes' memory was 3.12 GB
after 5 minutes, 3.59 after 10, 4.13 after 20 and 4.42 after 30. That is about 125 bytes per settled payment in the last ten minutes, against
1.7 KB before, but it is not level. The settle logs can explain at most 0.85 GB of it, or more with their spare capacity. The rest was not profiled.
