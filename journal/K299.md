# K299: inconsistent stored data with valid checksums caused a panic

**Found by** the fuzz targets `node_records`, `backup` and `ledger_storage` ([K63](K63.md)).

**Symptom.** Loading a node's records or verifying a backup ended with an assertion, such as "links are never removed", and SIGABRT. So
did a ledger whose snapshot lists a channel that it lacks. The data must have been edited with correct checksums, or written by a bug.

**Cause.** A replay uses the functions of the running switch, which assert that a channel exists and that its proofs are funded.

**Fix.** While a thread loads a data directory or a backup, the executable's panic hook prints an error with that path and the assertion, and
exits with 2. A release build cannot catch a panic, and a check for each assertion would repeat the switch's rules. The ledger checks its
snapshot's references to channels, and refuses it with an error.

**Tests.** `inconsistent_data_with_valid_checksums_gives_an_error_that_names_its_path` in the process tests, which fails without the fix, and
`missing_record_of_a_listed_channel_is_found` for the ledger's check. The fuzz targets were not run again.

**Remains.** The library still asserts, which the expected failure `inconsistent_records_give_an_error` shows. So does a process in which such data
loads and fails later, or a standby that reads it for a repair.
