# K170: an unreceived grant and 255 starts made an intact disk stale

**Found by** a model tester, on real processes (`protocol/unreceived_grant_makes_disk_stale.py`).

**Symptom.** A grant was lost on its way, and the node then started 255 times without the ledger. Its next grant called the disk stale, and
its open invoices became `outcome_unknown`.

**Cause.** Each start added its instance id to a list of at most 256, which displaced the granted one.

**Fix.** A process stores its id when it has a ledger connection, directly before it asks for a grant. Starts without the ledger share one
placeholder, so the stored format is unchanged. The list now overflows only if 255 consecutive processes each get a session with the
ledger's leader, and then no grant.

**Test.** `starts_without_the_ledger_do_not_forget_an_unreceived_grant` in the simulator. It fails without the fix.

**Cost.** One more WAL record at each start.

## The overflow

A process whose list is too long for an acquisition now asks the ledger which process has the stored grant. It drops the older half of
the list except that one, and then asks for its own grant. Until the answer it stays behind the placeholder, so the list has at most 257 entries.
A dropped process cannot get a grant later, because the ledger keeps four connections of an identity and 128 newer processes have had one.

`unanswered_acquisitions_do_not_displace_an_unreceived_grant` in the simulator shows it, and was not run without the fix. The cost is one round
trip in 128 such starts, and two new messages in wire format 4.
