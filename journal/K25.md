# K25: false results and lost funds after the rollback of a whole machine

**Found by** the fault campaign, in seed 120984934 of `2e94297` and others. Only the loss of funds is partly fixed.

**Cause.** A process that resumes from a memory snapshot believes its channels to be verified. It refused a retransmitted add because the next peer was down,
although the lost period had forwarded it, and then paid that peer alone.

**Fix.** After a forward step of the wall clock, a retransmitted add waits for an answer on its outgoing channel, or for its outgoing expiry. Waiting at every
reconnection would queue adds for dead peers and full channels without any sign of a rollback.

**Test.** `add_that_was_forwarded_after_a_memory_snapshot_is_not_refused`, in the simulator. It was not run without the fix.

**Cost.** After a clock step, such an add holds its slot while the next peer is silent.

**Remains.** The loss is still possible before the clock is corrected. The false results need a token of the disk on the ledger, which was not built.
