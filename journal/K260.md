# K260: a transfer did not survive a takeover

**Found by** a model tester, on real processes (`services/transfer_fails_in_takeover.py`).

**Symptom.** `sablewire transfer` exited with an unknown outcome, because the new primary answered its repeat with "the ledger is unreachable".

**Cause.** A new primary admits requests from its grant on, but transfers and channel opens were refused until its first heartbeat.

**Fix.** They are accepted from the grant on. Their transactions use nothing of a heartbeat.

**Test.** `request_between_the_grant_and_the_first_heartbeat_is_submitted` in the simulator. It was not run without the fix; the tester's
script fails without it.

**Cost.** None.
