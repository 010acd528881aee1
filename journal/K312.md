# K312: `restore` refused a member's unchanged configuration

**Found by** a model tester, on real processes. It was a regression of the fix of [K288](K288.md).

**Symptom.** The other member's file had raised a retention limit. `restore` exited with 2 until that limit was in this member's file too.

**Cause.** `validate_restored_limits` checked the file alone, without the backup's inherited settings.

**Fix.** It merges them as the next start does.

**Test.** `restore_accepts_a_default_limit_that_the_other_member_has_raised`. It fails without the fix.

## A backup from a pipe

A model reviewer's lead, by reading: `restore` reads its file twice, so it verified a pipe and then called it no backup. It now refuses
anything but a regular file first, and says so. `restore_refuses_a_default_limit_below_that_of_the_backup` checks that.
