# K284: the upgrade check's `kill` fails on one upfront fee

**Found by** the check, from `2e94297` to a debug build of `497bc56`, in 5 of 13 runs. It is open.

**Symptom.** A settled payment with a plain lock has paid one upfront fee, and the check expects two. The balances that were examined differ from the expected ones by that fee.

**Probable cause.** In both examined records, the old binary's only answer had `attempt_count` 0, up to 0.7 s before the replacement. `has_old_attempt` then
assumes that the new binary made the attempt, with a reservation. The old one can have made it meanwhile, and the check has no evidence of which did.
A new binary that skips the reservation is not ruled out.
