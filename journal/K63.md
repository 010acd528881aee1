# K63: most parsers had never been fuzzed

**Found by** a model reviewer. Four targets had run for 30 s each at 0.1.0, and their mutations rarely passed a checksum.

**Fix.** [21 targets](../docs/testing.md#fuzzing) add valid lengths, checksums and signatures to each input, and use what they decode.

**Run.** Each had one core for ten minutes at `5fd7b07`, with libFuzzer 19, edge coverage, overflow checks, and neither optimization, comparison tracing
nor a sanitizer. That was 62 million inputs, from 37,000 for `api` to 12 million for `wire`. The executable was built with the compiler's coverage flags, not
by `cargo fuzz`. No input took 20 s or 2 GiB, and no input from a peer, a client, a standby or a hosted node caused a panic.

| target | finding | needs a valid checksum | fix | test |
| --- | --- | --- | --- | --- |
| `graph` | One changed bit in `graph_file` ended the node at a payment or a look-up, in 4 places | the file has none | Opening it checks every index and offset | `damaged_graph_file_is_rejected_or_usable` |
| `wal` | A frame of the log inside a payload was taken for the log's end, so the next append destroyed the snapshot | yes, and the log's private id | Frames must not overlap | `frame_inside_a_snapshot_is_not_the_end_of_the_log` |
| `host_log` | 8 panics for an inconsistent index or batch | yes | An error | `inconsistent_index_or_batch_is_an_error` |
| `history` | The forward counts and the running time overflowed | yes | They saturate | `stored_forward_counts_cannot_overflow`, for the counts |
| `archive` | A panic for a filter shorter than a block | yes | It excludes no key | `empty_filter_excludes_no_key` |
| `node_records`, `backup`, `ledger_storage` | 7 assertions about the recovered state | yes | None: [K299](K299.md) | |

The 16 inputs of the fixed findings pass now. The targets were not fuzzed again after the fixes.

**Cost.** A node with a `graph_file` reads its nodes, channels and costs once at its start. Other damage to that file, such as a wrong fee, is still not detected.

**Not fuzzed.** HTTP, TLS and Noise framing, which libraries parse; the pipeline's line splitter and the API's router; the handshake's two fixed-size messages; the standby's
handling of received files; replay batches; a node's reading of its tail at the host daemon; and command-line arguments.
