# K104: The last `channel` event said `closing` for an open channel

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** A close that waited for a hold was cancelled, and no event followed the one with `closing`.

**Cause.** The driver compared the local states, but only when the ledger had sent some news.

**Fix.** It compares the ledger's states, as docs/api.md says.

**Test.** `cancelled_close_causes_no_channel_event` in the process tests.

**Cost.** None.
