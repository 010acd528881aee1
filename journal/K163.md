# K163: A recovery from the seed revived a revoked token

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** After `init --recover`, with an older backup or none, a revoked admin token transferred funds.

**Cause.** Tokens follow from the seed and a generation that only the lost machine had.

**Fix.** The ledger stores each node's generation beside its grant, and sends it before it answers an acquisition. A node that knows a higher
one sends it, which also covers an upgrade and a ledger that has lost blocks. After a start from an empty or stale directory, requests wait up
to 1 s for the ledger. Until it has answered, also across restarts, all but queries, new invoices, `drain` and `stop` get 503.

**Test.** `revocation_survives_a_recovery_from_an_older_backup_or_from_the_seed` in the process tests, and
`token_generation_only_rises_and_precedes_the_answer_to_an_acquisition` in `proto`.

**Cost.** Wire version 4 and ledger format 4.

**Rejected.** Random tokens would invalidate every client's token at each recovery, and an older backup would still revive its own.

**Remains.** Until a recovered node first reaches the ledger, a revoked token can query it, create invoices and stop it. The node cannot tell that
token from a valid one, a new node must serve before its ledger runs, and its restored data predates the revocation.

This is an argument, and no code was tried for it. Take a backup, a revocation and a lost machine, or the same without the revocation. The restored
node has the same disk in both, and hears nothing, so it treats the token alike. It could refuse every token until the ledger answers. After any
reboot in a ledger outage, no operator could then see why the node waits, or drain it. That is the cost of the widest remedy only. A model reviewer named two
narrower ones, which were not attempted: to refuse only new invoices, `drain` and `stop`, or to refuse only on a restored disk. The permitted
requests move no funds.
