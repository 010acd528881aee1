# K223: One unread pipeline blocked those of the admin token

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** An idle client with the invoice token kept all 65,536 outstanding items.

**Cause.** All tokens shared that limit.

**Fix.** Each token has its own, since [K116](K116.md).

**Test.** `pipeline_refuses_items_beyond_the_limit_and_waits_for_the_call_queue` in `node`. It was not run without the fix; the tester's script shows the bug on the release.

**Cost.** None.
