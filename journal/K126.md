# K126: a peer connection that a TCP proxy had stalled was never replaced

**Found** by a model tester. The channel stayed unusable until a restart, although new connections worked.

**Cause.** Only `TCP_USER_TIMEOUT` dropped a connection, and a proxy acknowledges the bytes that it does not deliver.

**Fix.** The switch dials a peer that owes the answer to a ping or a `Reestablish`, and has sent nothing for a
whole keepalive interval. A new connection replaces the old one. The timeout doubles with each replacement until a ping is answered. Otherwise a slow link could never
carry one long message.

**Failed attempt.** Closing the old connection first failed `idle_peer_that_hangs_is_avoided_until_it_answers`: a paused peer was
no longer usable at once when it resumed.

**Not taken.** A heartbeat in the transport would find the stall sooner, but wakes every idle node for each of its peers.

**Test.** `stalled_connection_is_replaced` in the simulator: busy and idle, in each direction, and before the session starts.
It was not run without the fix.

**Cost.** A peer that is paused for over 10 s is dialled every 10 s.
