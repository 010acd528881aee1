# K111: A restart with a higher token generation revoked nothing in a pair

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** The restart handed the node over, and the old admin token transferred funds at the new primary.

**Cause.** The generation moved only from the primary to the standby.

**Fix.** The standby sends its generation to the primary and to the ledger ([K163](K163.md)), which tells every process of the node.

**Test.** `each_raise_revokes_the_tokens_by_a_restart_after_a_takeover_and_at_the_standby` in the process tests.

**Cost.** None.
