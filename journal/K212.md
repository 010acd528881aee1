# K212: the old process of a replaced ledger replica erased confirmed transactions

**Found by** a model tester, on real processes (`services/ledger_replaced_replica_resumes.py`).

**Symptom.** The old process resumed and won an election with a lagging follower. Three confirmed transfers were undone, and the
previous leader aborted.

**Cause, fix, test and cost.** Those of [K206](K206.md), which another tester found independently.
