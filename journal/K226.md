# K226: a planned restart fails payments with `peer_unavailable`

**Found** by a model tester, with `planned_restart_fails_payment.py`: the sender reconnected to the restarted forwarder before the next node did.

**Cause.** Only after a takeover did a new add wait for the first session of its outgoing channel.

**Fix.** It waits for the same grace, of at most 2 s, while a restarted node is still dialing that peer. A full channel refuses at once.

**Test.** `restarted_forwarder_waits_for_a_peer_that_reconnects_later`, in the simulator. It was not run without the fix.

**Cost.** In the first seconds after a start, a forward to an absent peer fails up to 2 s later.
