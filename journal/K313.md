# K313: cancelling a restored hold gives 409

**Found by** a model tester, on real processes. It is a regression of the fix of [K41](K41.md). It is open, and no fix was attempted.

**Symptom.** The hold has a plain lock and is pending after the rebuild. The sender reports `failed`, but the invoice becomes `outcome_unknown`.

**Cause.** By reading, `detach_incoming` and `cancel_expired_hold` take a detachment that this process has caused for one of the lost period.

**Test.** `checks/known_issues/protocol/restored_hold_cancel_unknown.py` is expected to fail.
