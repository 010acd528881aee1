# K230: a reelected ledger leader kept the mempool of its earlier term

**Found by** a model reviewer, by reading. It was shown with replicas in one test process, not as separate processes.

**Symptom.** A leader was deposed and elected again between two ticks, without a request in between. It still held its queued
transactions, so it could apply a transfer that its successor had rejected. It also kept its sessions and lease times.

**Cause.** The sequencer cleared its volatile state only when a commit or a confirmation of leadership failed.

**Fix.** It records its Raft term, and compares it before each commit and after each confirmation.

**Test.** `reelected_leader_drops_the_transactions_of_its_earlier_term` in `sablewire-ledger`. It fails without the fix. Its first
version passed, because its query reached the old leader before the election.

**Cost.** None.
