# K231: A revoked token paid from an older copy of the data directory

**Found by** a model tester, on real processes of `9dd5b4a`.

**Symptom.** On a new machine, a copy from before a revocation accepted a payment with the revoked token before the ledger had answered.

**Cause.** Without a witness counter, a copy of a cleanly stopped directory counts as current, and the token store took that for a proof.

**Fix.** Only a matching counter keeps the tokens confirmed through a start.

**Test.** `revocation_survives_a_start_from_an_older_copy_without_a_witness` in the process tests.

**Cost.** After a reboot or a move, spending and backups get 503 until the ledger has answered.

**Remains.** By reading: if a node revokes on a second machine, the original directory still matches the counter of the first machine until
that reboots.

No code was tried for it. The original directory and its counter are the same as after a plain restart during a ledger outage, so the node cannot tell
the two apart. Refusing to spend after every restart until the ledger answers would stop the payments of intact nodes in an outage. That argument
covers only an outage. With a reachable ledger, a model reviewer's remedy should close the window: to apply the wait of up to 1 s from
[K163](K163.md) at every start. It was not attempted.
