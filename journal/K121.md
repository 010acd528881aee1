# K121: a hosted node with a snapshot of over 256 MiB hung at the daemon's limit

**Found** by a model tester, with 490,000 open invoices.

**Cause.** A snapshot was due at twice the size of the last one, which is beyond the 512 MiB of a log. The request to drop old
records was also lost if the daemon restarted before it read it.

**Fix.** A snapshot is due at a quarter of either limit of a log. At half, the records move to the node's own WAL as in
[K120](K120.md), so a slow snapshot cannot reach the limit. Each new session repeats the request to drop old records.

**Test.** `tail_limits_cause_a_snapshot_and_then_refuse_records` in `driver/host_log.rs`. It calls the new method, so it was
not run on the release. The reproduction needs 3 GB of memory.

**Cost.** A hosted node with over 64 MiB of live state writes snapshots more often.
