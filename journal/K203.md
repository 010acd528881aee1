# K203: `pay` followed only the first switchover

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** During a hold, a second switchover ended the command with status 3, and the payment settled.

**Cause.** The 5 s for finding a primary started once for each request.

**Fix.** They start again whenever a primary has kept the request for a second, up to 16 times.

**Test.** `request_that_a_primary_has_kept_follows_a_second_takeover` in `client`. It was not run without the fix; the tester's script shows the bug on the release.

**Cost.** None.
