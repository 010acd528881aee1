# K120: a hosted node hung for good on a record of over 64 MiB

**Found** by two model testers: with 140 concurrent invoice batches, and with 120,000 invoices that expired during a stop.

**Cause.** Nothing bounds a cycle's record. The daemon ended the session at its limit, and the node repeated the record for ever.

**Fix.** The node knows the daemon's limits. When a record does not fit, it waits until its earlier ones are durable, moves them
and that record into its own WAL, as a clean stop does, and continues from a new checkpoint. A hosted node therefore accepts
every record that an ordinary one does.

**Not taken.** Bounding each source of work in the switch would miss the next source. Splitting a record into entries would
still meet the limit of the whole log.

**Test.** `record_over_the_limit_of_the_daemon_is_durable`, a process test.

**Cost.** Such a record ends the session with the daemon, so the node reconnects to its peers.
