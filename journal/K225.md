# K225: Unread exports blocked backups

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** Four idle clients with the read-only token made every backup fail.

**Cause.** Exports and backups shared one limit.

**Fix.** Each has its own.

**Test.** `exports_do_not_exclude_a_backup` in `node`. It was not run without the fix; the tester's script shows the bug on the release.

**Cost.** None.
