# K112: A takeover undid a logged revocation

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** With a stalled link, the primary logged the reload and was killed. The standby accepted the old token.

**Cause.** Nothing awaited the delivery of the settings.

**Fix.** A reload is logged once the ledger has its token generation, which precedes every grant, and once the standby has acknowledged its
settings or cannot take over. The process obeys at once, and the wait does not delay the next reload.

**Test.** `revocation_survives_a_takeover_by_a_standby_that_has_not_received_it` and `reload_is_reported_only_once_the_standby_has_stored_it`
in the process tests.

**Cost.** During a ledger outage a revocation applies, but is confirmed only afterwards.
