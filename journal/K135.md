# K135: the complete copy of a ledger was refused after an old copy had been stopped

**Found by** a model tester, on real processes (`recovery/reproduce.py ledger_rollback`).

**Symptom.** An old copy was started by `trust-disk`, and a node's checkpoint stopped it. The complete copy was then stopped too, in 7 of 8 runs.

**Cause.** The nodes reconnect in any order. One that had not seen the missing blocks was served first, and its new checkpoint then
stopped the complete copy.

**Fix.** A directory that its counter does not vouch for accepts sessions and checkpoints, but defers requests and ticks for 2.3 s, and
for up to 10 s during a backlog of handshakes. Nodes reconnect every 300 ms. If every node that has seen the missing blocks stays
away for longer, the old copy serves, and the two copies have then really diverged.

**Test.** `old_copy_answers_no_node_before_the_others_have_had_time_to_reconnect` in `sablewire-ledger`. It fails without the fix.

**Cost.** An unreplicated ledger serves 2.3 s later after a reboot or a move. An ordinary restart is unchanged.

**Remainder.** Nodes now store their checkpoints, so a node that was away stops the old copy when it returns, even after a restart. That
the copy serves until then has no fix: K37.md has the proof and the expected-failure test.
