# K221: a replica that was refused for its genesis stayed refused after the correction

**Found by** a model tester, on real processes (`services/replacement_keeps_refused_genesis.py`).

**Symptom.** A replacement that had once started without its `[[accounts]]` kept exiting with `genesis_hash is ...` under the right file.

**Cause.** The first start stored the configured genesis before any replica had confirmed it, and later starts preferred the stored one.

**Fix.** A replica's directory without a log entry counts as empty. That also covers wrong parameters, a wrong key and a wrong replica
count. A first version did the same for an unreplicated ledger, whose directory two existing tests bind at the first start.

**Test.** `refused_empty_replica_joins_once_its_configuration_is_corrected` in `sablewire-ledger`. It fails without the fix.

**Cost.** None.
