# K311: a primary from a volume snapshot took a stopped pair

- **Found by:** A model tester.
- **Symptom:** After a planned stop and a rollback of the primary, 10 of 10 settled invoices were only in the standby's `replaced.TIME`.
- **Cause:** While no session was in sync, the ledger accepted any disk at the primary's address, even one without the disk token.
- **Fix:** That of [K307](K307.md).
- **Test:** `rolled_back_primary_does_not_take_a_stopped_pair`. Only the tester's script was run without the fix.
- **Cost:** The pair waits for `promote`.
