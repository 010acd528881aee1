# K25: false results and lost funds after the rollback of a whole machine

**Found by** the fault campaign, in seed 120984934 of `2e94297` and others.

**Cause.** A process that resumes from a memory snapshot believes its channels to be verified. It refused a retransmitted add because the next peer was down,
although the lost period had forwarded it, and then paid that peer alone.

**Fix.** After a forward step of the wall clock, a retransmitted add waits for an answer on its outgoing channel, or for its outgoing expiry. Waiting at every
reconnection would queue adds for dead peers and full channels without any sign of a rollback.

**Test.** `add_that_was_forwarded_after_a_memory_snapshot_is_not_refused`, in the simulator. It was not run without the fix.

**Cost.** After a clock step, such an add holds its slot while the next peer is silent.

**Fix of the false results.** Only a peer could reveal the rollback, so the ledger renewed the lease that a failure or a cancellation needs. It now
stores a [token of the disk](K77.md), and a node that lacks it is stale before it has a lease.

**Test.** `paid_invoice_is_not_cancelled_after_a_rollback_of_the_machine`, with and without the memory. It fails without the exchange. The checker
no longer excuses a process that starts without the token. Tests of a hidden rollback make the simulated ledger forget the token.

**Remains.** A lost period in which the ledger has stored no token: its writes fell within one heartbeat interval, or within a ledger outage. The
node's disk and the ledger are then the same as after a crash at the time of the snapshot. Only a node that waited for the ledger before each
output could exclude that, and it would stop with the ledger. That is a cost and no proof: waiting for the token before each final result, while the ledger is
reachable, would close the first of the two cases. It was not attempted. A process that resumes from memory also serves its peers until it reaches the ledger,
so the loss of funds is still possible before the clock is corrected.

**Seed 730052105** of `5fd7b07` was traced, and belongs here and not to K26. A sender reported `failed` for an expired HTLC, and its disk was rolled back to a time when that HTLC was pending. Its grant showed no
missing token. It received the payee's late fulfill 26 ms before another channel revealed the loss, and paid. The trace does not show on which side of that moment the settle was signed. The seed was not turned into a directed test.
