# What still grew under a steady load

`experiment steady-load` grew by 1% in memory and 3% on disk over its last 90 s, and it only printed figures. We went through
every collection in the node and the ledger; docs/operating.md and docs/ledger.md have the bounds.

## Found

- **The ledger's log doubled with each compaction, if blocks were full.** `openraft` purges after the snapshot is written, so
  the image still held the covered entries, and the next compaction is due at twice the image's size. With 8 kB blocks, four
  generations took 4.8, 13, 28 and 56 MB. Empty blocks hide this, because they fill 3% of a sector, so no experiment showed it.
- **History queries and channel opens had no bound.** We had assumed that the 512 API connections bound them, but both outlive a
  client that disconnects.
- **The 3% were probably forward histories below their limit.** A history takes about 160 bytes per payment, over all hops, so
  the average node reaches 1 MiB after 260 s and a quiet one never does within a run. The history is now sampled apart.

## Left unbounded

Registrations and closed channels. Pruning a registration would let the ledger sign an expiry statement for an HTLC that is owed,
and a node that returns with an old disk learns of a close only from its record. Each costs a ledger fee, and a payment without a
stall creates neither.

## The verdict

A limit in percent passes any leak if the run is short or the base is large. The verdict uses the slope in the last third, in
bytes per payment, against the size of one payment hash. A run of 45 s fails it, with 453 and 2,200 bytes per payment, because
the WAL files and the 60 s of paid invoices are still filling.

That run, with `history_limit = 50`, also failed the audit. The launcher polled invoices, and a held one can settle and be evicted
between two polls. It now follows the event stream.
