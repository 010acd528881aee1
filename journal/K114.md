# K114: A standby ignored SIGHUP

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** A reload of the standby logged nothing and revoked nothing. It also kept its old certificate.

**Cause.** Only a process with a driver handled the signal.

**Fix.** One `Reloader` serves the process in both roles.

**Test.** `each_raise_revokes_the_tokens_by_a_restart_after_a_takeover_and_at_the_standby` in the process tests.

**Cost.** None.
