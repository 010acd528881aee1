# K317: a stale close with an absent payee pays only one hop

**Found by** a model tester's random scenarios, on real processes. Two of the failing seeds also fail at `5fd7b07`. It is open, and no fix was attempted.

**Symptom.** A forwarder starts with an empty disk, and force-closes while its payee misses the dispute window. Its funds change by a payment's whole amount.

**Test.** `checks/known_issues/protocol/stale_close_with_absent_peer.py absent-payee` is expected to fail.
