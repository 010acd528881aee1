# K61: planted bugs survived, and the model lacked reservations

**Found by** `crates/sim/mutations/run.py`: six of 65 bugs survived 100,000 seeds. Five others later survived 40,000.

**Cause.** Their rules matter only in schedules that are too rare, or newer rules hide their effect from the checker.

**Fix.** An entry can name a directed test, which must pass without the bug and fail with it. `planted_bugs.rs` has the schedules that no test had. Nine new
bugs remove rules for reservations, decisions to pay, lost detachments and invoice times. A separate [model](../docs/model-check.md#reservations) checks reservations.
