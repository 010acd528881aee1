# K266: a trial of a BOLT policy erases the reputation of `headroom`

**Found** by a model tester, with `jamming/policy_reload_erases_reputation.py`. After a reload to `bolt-1280` and back, a customer with 101 payments counted as new.

**Cause.** All policies updated the same sums, each with its own half-life. That of the BOLT policies' revenue is 4 ticks.

**Fix.** Each BOLT policy keeps its scores under keys of its own. No stored type changes.

**Test.** `trial_of_another_policy_leaves_the_scores_unchanged`.

**Cost.** A node that runs a BOLT policy starts that policy's scores anew at this upgrade.
