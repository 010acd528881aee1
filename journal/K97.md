# K97: a deposed primary answered queries

- **Found by** a model tester.
- **How it showed.** After a pause and a takeover, the resumed member called a settled invoice `open`.
- **Cause.** A query writes no record, so it waited for no acknowledgement and relied on the cached role.
- **Fix.** While a takeover is possible, each request first waits for the echo of a probe that was sent after it arrived, or for the ledger to clear the session. No clock is involved. Commands on an open pipeline are not probed: one that writes nothing can still be answered from the old state.
- **Test.** `deposed_primary_answers_no_query`, which isolates the primary to force the order, in `process/standby/handovers.rs`. Its steps give 404 on the released binary.
- **Cost.** One round trip between the members for each request, not measured, and two messages.
