# K97: a deposed primary answered queries

- **Found by** a model tester.
- **How it showed.** After a pause and a takeover, the resumed member called a settled invoice `open`.
- **Cause.** A query writes no record, so it waited for no acknowledgement and relied on the cached role.
- **Fix.** While a takeover is possible, each request first waits for the echo of a probe that was sent after it arrived, or for the ledger to clear the session. No clock is involved.
- **Test.** `deposed_primary_answers_no_query`, which isolates the primary to force the order, in `process/standby/handovers.rs`. Its steps give 404 on the released binary.
- **Cost.** One round trip between the members for each request, not measured, and two messages.

## An open pipeline

- **Found by:** The model developer of the first fix, by reading.
- **Symptom:** A deposed primary answered a pipelined command that writes nothing, such as a repeated payment, from its
  old state.
- **Cause:** Only the request that opened the pipeline was probed.
- **Fix:** Each command's result waits for a probe that was requested after the command arrived. The probe overlaps the
  command's write.
- **Test:** `deposed_primary_answers_no_command_of_an_open_pipeline`. Without the fix it failed in 3 of 4 runs.
- **Cost:** Two messages for each batch of commands, not measured.
