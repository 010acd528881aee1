# K242: an unreadable sector of a result file made the standby's whole copy unreadable

**Found** by a model tester, with an injected read error.

**Cause.** After a failed read, the checkpoint sender left the rest of the chunk zero, including the index.

**Fix.** It uses `Segment::copy_bytes`, as a backup does.

**Test.** Only the reproduction, which needs a preloaded library. There is no new regression test.

**Cost.** None.
