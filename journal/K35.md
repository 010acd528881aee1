# K35: a primary from a volume snapshot answered for its pair

**Found** as a documented limit, and shown on real processes by a model tester.

**Cause.** After a reboot, the old disk listed the process of the newest grant, and nothing else was compared.

**Fix.** It lacks the ledger's [token of the disk](K77.md), so it counts as stale. The ledger refuses it while the standby is in sync, and it
logs that the other member is newer. A standby without the token cannot take over.

**Test.** `rolled_back_primary_does_not_serve_after_both_members_have_rebooted`, on processes. It fails without the fix.

**Cost.** A standby that has rebooted too needs `standby promote`. The pair serves nothing until then.

**Remains.** A lost period without an exchange, which `rolled_back_primary_after_reboot.py` shows by stopping the ledger.
