# K284: the upgrade check's `kill` fails on one upfront fee

**Found by** the check, from `2e94297` to a debug build of `497bc56`, in 5 of 13 runs.

**Symptom.** A settled payment with a plain lock had paid one upfront fee, and the check expected two.

**Cause.** The check was wrong. If the old binary's only answer had `attempt_count` 0, it assumed that the new binary had made the attempt, with a
reservation. The old one can make it between that answer and its kill.

**Fix.** The check copies each node's directory before the new binary starts. After the run, the old binary opens those copies without a ledger, and
lists the payments that it has attempted. Exactly those must cost one upfront fee, so a new binary that skips a reservation fails the check.

**Test.** 26 runs of `kill` from a release build of `2e94297` to one of `5fd7b07`, each checked by both rules. The old rule failed 2, and the new one none.
The rules differed for one payment in each of those 2 and for no other: the old binary's files had its attempt, and the first hub had one forward.

**Cost.** Nine more starts in each scenario.
