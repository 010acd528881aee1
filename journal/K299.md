# K299: inconsistent stored data with valid checksums causes a panic

**Found by** the fuzz targets `node_records`, `backup` and `ledger_storage` ([K63](K63.md)). It is open.

**Symptom.** Loading a node's records or verifying a backup ends with an assertion, such as "links are never removed", instead of an error that names the file. So
does a ledger whose snapshot lists a channel that it lacks. The data must have been edited with correct checksums, or written by a bug.

**Cause.** A replay uses the functions of the running switch, which assert that a channel exists and that its proofs are funded.

**Attempts.** None. The assertion stops the process, as an error would.

**Test.** `inconsistent_records_give_an_error`, which is expected to fail.
