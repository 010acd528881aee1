# K253: below 16,384 descriptors, idle sockets locked funded nodes out of the ledger

**Found by** a model tester, on real processes (`services/ledger_idle_sockets_exhaust_descriptors.py`).

**Symptom.** With a hard limit of 1,024 descriptors and 3,500 idle sockets, a restarted node did not reach the ledger.

**Cause.** The connection table had the size `max_connections`, so it never filled and evicted nothing. `accept` failed instead.

**Fix.** Both listeners derive their sizes from the descriptor limit. The ledger warns if that lowers `max_connections`, and refuses a limit below 128.

**Test.** `ledger_evicts_idle_sockets_before_it_exhausts_its_descriptors`, on processes. It fails without the fix.

**Cost.** None.
