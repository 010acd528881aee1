# The forward history

**Problem.** A hub appends 50,000 forwards a second, and its operator wants filters and fee reports over 10 million of
them within 100 ms. The same code runs in 5,000 small nodes that can afford no cache, thread or extra sync.

## Options

Only the last one was built. The others were rejected on paper.

- An embedded B-tree with an index for each filter: several random inserts for each forward, a second commit protocol,
  and a page cache in every node.
- A plain log: a fee report would decode about 700 MB.
- A log in segments, each with its own per-channel totals: a fee report would read 610 summaries of about 100 KB.
- A log in segments, each with the **cumulative** totals of all earlier ones. A report is the difference of two headers
  plus two partial segments. A filter finds the next segment with a match by binary search on a counter. Lifetime totals
  survive retention.

The history is synced only before a WAL snapshot and at the end of a segment, because a restart replays the later
forwards from the WAL.

## Damage and clock steps

The first version trusted its files and its clock. A deleted file made `export` succeed without its rows, one flipped bit
ended it, and at the next start cost all later frames of the open file. After a clock step of 30 days, every later forward
kept the future time, and retention deleted by it.

- **Gaps are found by index, not by checksum.** Indices are consecutive, so one comparison covers deleted, truncated,
  swapped and damaged files. The reader gets the switch's next index, which covers the last file too. A search that meets
  a damaged header falls back to reading every segment.
- **Reporting a gap in a download.** An extra CSV line would leave `curl` with status 0. An abort alone names no cause,
  and can drop buffered rows. Checking every file first would delay the first row by a whole scan. A trailer has none of
  these faults, and a client that accepts no trailers gets the abort.
- **Runs.** A time range for each segment would make every time query read all headers, 610 for 10 million forwards, and
  old files have none. Instead, a step back by more than 1 s starts a new segment and a new run. Each header names its
  run's start, and the binary search is repeated for each run, of which there is normally one.
- **Retention uses running time.** At a start, 30 days of downtime and a step of 30 days look the same. A limit on how fast
  the retention clock may follow the wall clock still deletes early during a long step, and a clock that starts in 1970
  makes new forwards look old. Counting only monotonic running time has neither fault. It keeps files longer by the node's
  downtime, and the size limit still applies.

## Floods and missing prefixes

With `max_size_mib = 1`, 19,000 probes deleted all 10 settled forwards before them, and `export` said nothing. The loss of the
oldest files, or of all, looked the same as retention. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Two logs, by status | Every query merges them, and indices are no longer consecutive, which is how gaps are found |
| Dropping the failures of each segment in place | One settled forward keeps a header of about 100 KB alive, so a flood still displaces income |
| Never deleting settled forwards below the whole limit | Failures end up with the open segment only, and `explain` needs them |
| Moving settled forwards to merged files without totals, up to 75% of the limit | Chosen. Segments and their searches do not change |

Failures can therefore still take the last quarter. A compaction rewrites at most half a segment's worth of earlier events, on
the driver's thread, once for each new segment of a full history; that pause was not measured. A fee report that reaches into
compacted files decodes them.

The file `deleted-prefix` says where retention has stopped, and is durable before the deletion, so any other missing prefix is a
gap. Without that file, the first header decides: retention keeps the totals of what it deletes, and a loss does not.

Under a flood the oldest segment is compacted while an export is still reading older files, so the export lists the files again
and continues by index. Its first version handled that only between two files, and a test met it in the search for the first.
A backup reads segments, compacted files and the prefix in that order, which is the order in which a forward moves.

A reload can only raise the limits. Requiring a final newline or two equal reads was rejected: a file that is cut at the end of a
line passes both, and silently returns a large limit to its default.

The table below was measured before these changes.

## Measurements

`cargo bench --bench operator_commands`: a running release node with 1,000 channels and synthetic history in the page
cache. Times are for whole commands, process start included: median and maximum of 9 runs, in ms. Other jobs shared the
2 cores, heavily during the larger run: a plain payment took 2.4 ms in the first run and 22 ms in the second.

| Command | 1 million forwards | 10 million forwards |
| --- | --- | --- |
| `getinfo` | 6, 6 | 12, 20 |
| `reputation` | 31, 33 | 68, 89 |
| `feereport` | 22, 24 | 57, 71 |
| `feereport --last-hours 240` | 27, 28 | 82, 120 |
| `explain INDEX` | 13, 17 | 35, 42 |
| `listforwards` | 8, 9 | 20, 27 |
| `listforwards`, a channel with 1 forward in 50,000 | 77, 95 | 202, 247 |
| `listforwards`, a rare pair of channels | 79, 83 | 196, 249 |
| The slowest request of the dashboard | 4, 4 | 9, 14 |

The export of 10 million rows took 19 s and raised the node's peak memory from 33 to 38 MiB (1 million: 0.8 s, 28 to
31 MiB). The median payment through the node took 20 ms during it and 22 ms after it (1 million: 3.0 and 2.4 ms).

## Wrong guesses

A segment was expected to take 1 ms to read, and takes about 4.5 ms with its share of the header searches. Sparse
filters decode a whole segment for each match, so they missed the target with the limit of 16 segments for each page
that the table shows. The limit is now 8, which makes such pages shorter; the table has not been repeated with it.
