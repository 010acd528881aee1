# K127: five replicas gave no service while three healthy ones were connected

**Found by** a model tester, on real processes (`services/ledger_partial_partition.py`).

**Symptom.** One follower was down, and the leader reached only one of the other three. No leader was elected until it was killed.

**Cause.** A leader without a quorum never stepped down. The follower that still heard it refused every pre-vote and vote.

**Fix.** `openraft` cannot step down. After three election timeouts without a quorum, the leader holds back all Raft messages, and
probes the others with a call that resets no timer. It resumes when a majority answers or it is deposed. A silence of fixed length was
rejected on paper, since it would delay the recovery of a leader whose majority returns.

**Test.** `leader_that_reaches_only_a_minority_is_replaced` in `sablewire-ledger`. It fails without the fix.

**Cost.** One more kind of call between replicas. A leader needs one more round trip after an outage of its majority.
