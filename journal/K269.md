# K269: idle sockets evicted the connections of funded nodes to a follower

**Found by** a model tester, as a lead.

**Symptom.** A full follower closed a funded node's standby connection, so the node needed a new handshake at a failover.

**Cause.** Only the leader's sequencer protected a connection, when it accepted the session.

**Fix.** A follower reads its own state, and protects four waiting connections of each funded identity.

**Test.** `full_follower_keeps_the_standby_connection_of_a_funded_node` in `sablewire-ledger`. It fails without the fix.

**Cost.** About 100 bytes of a replica's memory for each funded identity that has connected.
