# K208: a former primary dropped an acknowledged stop

- **Found by** a model tester.
- **How it showed.** After `standby switchover` and `stop`, the member returned as the standby.
- **Cause.** That of K108: the process executed itself again before the request was recorded.
- **Fix.** That of K108. A SIGTERM between the shutdown of the runtime and `exec` can still be lost.
- **Test.** Only the other transition has one: `stop_request_outlasts_a_takeover`, in `process/standby/handovers.rs`. It fails on the released binary.
- **Cost.** None.
