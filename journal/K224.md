# K224: The hold limit was unchecked before the first heartbeat

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** A new node issued an invoice with a hold of 3,000 ticks, for which no route exists.

**Cause.** The limit depends on the tick length, which an empty disk lacks.

**Fix.** The API answers such a request with 503 until the ledger has answered once.

**Test.** `hold_is_refused_until_its_limit_is_known` in the process tests.

**Cost.** None.
