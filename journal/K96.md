# K96: an older pending transaction undid a newer setting

**Found by** model testers, on real processes (`protocol/policy_change_lost.py`, `services/ledger_outdated_rules.py`).

**Symptom.** An acknowledged change of a policy or of the channel rules was replaced for good by the change before it.

| Cause | Fix |
| --- | --- |
| A policy counted as published when a channel record showed an equal one, although an older transaction was still pending. The node then adopted that one from the ledger | Only its own receipt confirms a policy |
| Setting the policy that the ledger showed submitted nothing, although an earlier process had one queued | Every request submits a transaction, which is free if it changes nothing |
| A process compared its rules and announcement with the ledger's once, while those of its predecessor were queued | A grant drops the node's queued announcement and rules |
| Reloaded rules waited for the receipt of the earlier ones, so a stop in between left those in force | They are submitted at once, and replace the queued ones |
| An alias that changed while an announcement was pending was not announced | Each receipt of an announcement repeats the comparison |
| A backup held an unconfirmed policy, and published it again over a newer one | A disk that is stale at its start or at its grant takes its policies from the ledger |

Queued policies survive a grant, because a process with an empty disk learns them only from the ledger.

**Tests.** `published_settings` in the simulator, and `newer_rules_replace_the_queued_ones` and
`grant_drops_the_queued_settings_of_earlier_processes` in `sablewire-proto`. All fail without the fix, except
`policy_that_is_set_after_a_restore_is_published`, which guards against dropping too much, and
`alias_follows_a_pending_announcement`, which was not run without it.

**Cost.** A restore drops a policy change that had never reached the ledger. Comparing the ledger's policy with the backup's last record
would keep it, but cannot tell that case from a change that was published and then reverted.
