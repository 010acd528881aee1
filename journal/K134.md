# K134: each restart of the host daemon could keep another 33 MiB

**Found** by a model tester, with one idle node and repeated restarts.

**Cause.** A start begins a new file, but only a file that had filled up caused a compaction. One record of an idle node pinned each file.

**Fix.** Every new file causes a compaction.

**Test.** `restarts_do_not_accumulate_files` in the host's tests. It was not run without the fix.
