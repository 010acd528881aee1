# K167: `drain --stop` failed on a standby

- **Found by** a model tester.
- **How it showed.** The command failed with `not_primary`, and the member kept running.
- **Cause.** Its requests to drain and to list HTLCs are for the primary.
- **Fix.** With `--stop`, that error ends the drain and the stop follows.
- **Test.** `drain_stops_a_standby`, in `process/standby/handovers.rs`. It fails on the released binary.
- **Cost.** None.
