# K123: a planned stop left no primary

- **Found by** a model tester.
- **How it showed.** A standby that needed over 1.2 s after SIGTERM on the primary was refused for good.
- **Cause.** The handover timed out, and the stopping primary cleared the session on the ledger.
- **Fix.** A handover has no timeout while the primary is stopping or stalled. A stopping one exits after 2 s and leaves the session in sync, so either member can get the node.
- **Test.** `standby_that_reaches_the_ledger_after_the_stop_of_the_primary_takes_over`, in `process/standby/handovers.rs`. It fails on the released binary.
- **Cost.** Such an exit is not recorded as a clean stop, like that after any handover.
