# K312: `restore` refuses a member's unchanged configuration

**Found by** a model tester, on real processes. It is a regression of the fix of [K288](K288.md), and is open.

**Symptom.** The other member's file had raised a retention limit. `restore` exits with 2 until that limit is in this member's file too. Nothing is lost.

**Cause.** By reading, `validate_restored_limits` checks the file alone, without the backup's inherited settings.

**Test.** `checks/known_issues/history/restore_refuses_unchanged_file.py` is expected to fail. No fix was attempted.
