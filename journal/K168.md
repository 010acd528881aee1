# K168: restore failed for a mount point or below a read-only parent

Found by a model tester.

**Symptom.** `restore` failed for an empty data directory in which a node can run.

**Cause.** It built the files in the parent directory, and renamed them over the data directory.

**Fix.** It locks the data directory, builds the files in `restore.partial` inside it, and moves them up. One WAL file moves
first and the other last, so a node refuses a directory whose move was interrupted. `lost+found` and the files of an
interrupted build do not count as content.

**Test.** `restore_writes_only_inside_the_data_directory`, seen to fail with the released binary.

**Cost.** After a crash during the few renames, the operator must empty the directory before the next restore.
