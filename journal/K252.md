# K252: a leader that no node could reach kept leading and ticking

**Found by** a model tester, on real processes (`services/ledger_leader_unreachable_by_nodes.py`).

**Symptom.** The leader lost its client network and kept its replication network. No node was served, while expiries and dispute windows passed.

**Cause.** Leadership depends only on the replicas, and a follower only held a node's request.

**Fix.** A client that has waited 3 s without a session asks the followers to relay one. The follower opens a connection to the leader's
replication address, names the node and copies the messages. The leader serves it as any session, with the same limits and the same
confirmation of its leadership. The client keeps dialing the leader, and moves when that accepts it.

An election was rejected. It cannot serve two nodes that reach different replicas, and nodes could cause one by claiming to be cut off.

**Test.** `follower_relays_a_session_until_its_node_reaches_the_leader` in `sablewire-ledger`. It fails without the fix.

**Cost.** Such a node has no session for 3 s after it notices the cut, and then one more hop. Two new messages in wire format 4.
