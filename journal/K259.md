# K259: a checkpoint could miss a batch of replay tags

- **Found by:** A model developer, by reading. It was not shown on processes.
- **Symptom:** After a takeover, a peer could repeat the onions of that batch.
- **Cause:** The primary's own snapshot takes a batch from the switch, and writes it at the end of the cycle in which it
  is confirmed. A checkpoint that was encoded in between had the tags neither in its snapshot nor in a file.
- **Fix:** The pending batch is written before a reader of the committed state gets its reply.
- **Test:** `reader_finds_the_replay_batch_of_a_pending_snapshot`. It calls the new method, so it was not run without
  the fix.
- **Cost:** None.
