# K108: a standby dropped an acknowledged stop

- **Found by** a model tester.
- **How it showed.** `stop` on both members exited with 0, and the former standby kept running as the primary.
- **Cause.** The request was recorded after 200 ms, by a task that a takeover cancelled.
- **Fix.** It is recorded before the response, and a standby with such a request makes no claim.
- **Test.** `stop_request_outlasts_a_takeover`, in `process/standby/handovers.rs`. It fails on the released binary.
- **Cost.** None.
