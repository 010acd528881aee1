# K124: no handover after a stall outside a WAL record

- **Found by** a model tester.
- **How it showed.** With a stalled sync of the history, or a dead host daemon, neither member served and neither warned.
- **Cause.** Only the age of a submitted record counted, and in both cases none is submitted.
- **Fix.** With each heartbeat a probe passes through the driver, the WAL queue and the history queue. It fails without a session with the host daemon. Five failure timeouts without a successful probe start a handover.
- **Test.** `primary_hands_over_when_a_snapshot_stalls` and `primary_hands_over_when_its_host_daemon_ends`, in `process/standby/handovers.rs`. The second fails on the released binary; the first was not run there in its final form.
- **Cost.** An idle member's driver wakes at each heartbeat. A driver that computes for five timeouts also hands over.
