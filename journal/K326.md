# K326: a standby rebuilt only one of two lost result files

**Found by** a model tester, on real processes. It is a variant of [K256](K256.md).

**Symptom.** After two switchovers, both members lacked 7 of 18 settled invoices, although the standby had had them all.

**Cause.** A missing file has no index range, so its candidates included the records of the other one. The rebuild kept the newest of them.

**Fix.** With several damaged files, it sorts the lost records by the time of their result, which is the order of the batches, and divides them
by each file's record count. It counts from either end, because retention drops old records and a standby can lack new ones. The checksum
still decides, so a wrong division only leaves the records in `replaced.TIME`, as before. That can happen if two batches share a millisecond,
or if a record waited for its batch long after its result.

**Test.** `several_damaged_files_are_rebuilt_from_one_state`. It fails with the fix disabled. The tester's script passes, also with six concurrent payers.
A standby that has lost files since its last checkpoint still takes over without them and reports that. The next switchover repairs it.

**Cost.** A rebuild reads the other new files once more, and with several damaged ones it makes up to two trial passes.
