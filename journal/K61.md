# K61: planted bugs survived, and the model lacked reservations

**Found by** `crates/sim/mutations/run.py`: six of 65 bugs survived 100,000 seeds. Five others later survived 40,000.

**Cause.** Their rules matter only in schedules that are too rare, or newer rules hide their effect from the checker.

**Fix.** An entry can name a directed test, which must pass without the bug and fail with it. `planted_bugs.rs` has the schedules that no test had. Fifteen new
bugs remove rules for reservations, decisions to pay, lost detachments, invoice times, disk tokens and cancellations. A separate [model](../docs/model-check.md#reservations) checks reservations.

`new-orphan-settle-pruned` had no effect below 65,536 unmatched settles, so it now also sets that limit to 0. No test exceeds the limit.

**Runs.** At `1c86e50` the campaign caught 55 bugs within 14,000 seeds. At `0fbea2d` the directed tests caught their 24. At `78bf3a1` seed 0 catches `disk-token-sent-before-write`.

At `78bf3a1`, `unshown-successor-ignored` no longer failed its test, because a newer rule holds every orphan after a ledger's data loss. Its rule is not redundant: in
`forward_that_a_rebuild_drops_stays_pending_until_its_outgoing_expiry`, a cheater closes with a proof that a rebuild has dropped. With the bug, the forwarder loses the amount.

At `826230a2` the campaign caught 55 bugs within 13,000 seeds and the directed tests their 24, but `forgotten-fulfill-ignored` survived 100,000 seeds. By reading, the fix of
[K41](K41.md) hides it: the HTLC is then detached instead of removed, so a late settle still pays it. The entry now names the test that requires the HTLC to stay in its channel.

**Remainder.** `new-orphan-settle-pruned` is caught only with the lower limit.
