# K280: a backup from before a process's first ledger connection failed its accepted holds

**Found by** a model tester, on real processes. It was a regression of K170's fix.

**Symptom.** A node started without the ledger, was backed up, got its grant and lost its disk. After the restore, its accepted hold was
`outcome_unknown`.

**Cause.** The backup had a placeholder instead of the process's id, so that process's grant counted as another disk's.

**Fix.** A process stores its id at its start while the list has at most 128 entries. Beyond that it uses the placeholder, so the half that
pruning keeps still consists of processes that have had a ledger connection.

**Test.** `backup_from_before_the_first_ledger_connection_keeps_its_accepted_hold` in the simulator. It fails without the fix.

**Cost.** None.

**Remainder.** The symptom returns after 127 consecutive starts without a grant.
