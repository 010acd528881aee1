# K270: a channel stayed blocked after both ends had lost their disks

**Found by** the analysis of [K150](K150.md), on real processes.

**Symptom.** Both ends started with empty disks and used the channel again. One then restored a backup from before the loss. Every reconnection ended with
"the peer's proof contradicts an earlier one", and the node stayed stale.

**Cause.** That refusal only closed the connection, although no later message can resolve it.

**Fix.** The contradiction is a signed violation, so the node force-closes. The peer is connected at that time, and submits its own evidence.

**Test.** `recovery_ends_if_a_backup_contradicts_a_restarted_channel` in the simulator, with shorter, equal and longer second histories. It fails without the fix.

**Cost.** The channel is closed. Its payout values the two histories separately for each direction, which is [K32](K32.md).
