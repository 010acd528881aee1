# K88: a node without its only written WAL file started as new

Found by a model tester.

**Symptom.** With `wal.0` deleted before the first snapshot, the node started empty and reported no loss.

**Cause.** A missing file was an error only if the other one had content, and `wal.1` is empty until the first snapshot.

**Fix.** `wal.0`, `wal.1`, the first write and `wal.origin` become durable in this order, so a later one proves that the
earlier ones existed. This also refuses an emptied `wal.0`, and the loss of both files beside `wal.origin`.

**Test.** `loss_of_the_only_written_file_is_an_error` in the store, seen to fail without the fix. A witness test expected
`Empty` after the deletion of both files. It now expects the error, and `Empty` once `wal.origin` is gone too.

**Cost.** One more directory sync when a log is created.
