# K314: a raise of the token generation during a takeover revoked nothing

**Found by** a model tester, on real processes, in 2 of 10 random runs. It was a gap in the fix of [K113](K113.md).

**Symptom.** A member started with a raised `api.token_generation` while its partner took over. The earlier admin token still transferred funds.

**Cause.** By reading, a member takes a standby record that no generation has preceded for the ledger's generation 0. The ledger sent a changed record to every connection,
including one that had made no request and so had received no generation.

**Fix.** The generation precedes that record too.

**Test.** `token_generation_precedes_an_unrequested_standby_record`. It fails without the fix.

**Cost.** One small message for each connection when the record changes.
