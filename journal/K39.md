# K39: a restored node was force-closed for an update after the close agreement

**Found by** the fault campaign (seeds 510144439 and 510565256 of `2e94297`), and shown on real processes by a model tester.

**Cause.** The backup held an undelivered add. Another disk of the node had agreed to close without it, and the restored node retransmitted it all the same.

**Fix.** If the peer has agreed to close, a stale channel adopts the own proof that the peer shows, and drops the later, unacknowledged updates. Their HTLCs
are forgotten as in any rebuild: an own payment becomes `outcome_unknown`, and a forward's incoming HTLC is held until the outgoing expiry, in case the peer lies.

**Test.** `undelivered_adds_are_dropped_if_the_peer_has_agreed_to_close`, in the simulator. It was not run without the fix.

**Remains.** A process that resumes from a memory snapshot is not stale until it reaches the ledger. An add that it makes before then still causes the force-close:
`add_from_a_memory_snapshot_does_not_turn_a_cooperative_close_into_a_force_close`, in the simulator.
