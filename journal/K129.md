# K129: result files took the descriptors of all connections

Found by a model tester.

**Symptom.** With `ulimit -n 128`, the API and the peers were unreachable once 64 result files existed, also after a restart.

**Cause.** Each file kept a descriptor from the range that connections use, and a node can have over 200 files.

**Fix.** At most an eighth of that range stays open. Each read opens the other files with a reserved descriptor. Their
deletion waits for their last reader, so backups and standbys still read a file that a merge has replaced. A memory map was
rejected, because an unreadable sector would end the process.

**Test.** `result_files_keep_at_most_an_eighth_of_the_descriptors_for_connections`, seen to fail with the released binary.

**Cost.** Two more system calls for each read of a file beyond that share.
