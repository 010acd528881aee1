# K364: a watchtower's release voids a stale closer's pending HTLC

A model tester turned campaign seed 9501098350 into a directed test. It is fixed.

**Problem.** The ledger counts an HTLC only if its proof is no older than any submitted release. A payer that responds itself also submits its newest proof, which still has the HTLC.
A watchtower's response has the payee's release without that proof, so it voids every pending HTLC in a stale payee's backup. The payer returns, finds the HTLC unpaid in the payout, and fails it.

**Simulated, before the fix.** A pays 1,000,000 msat through B to C, which holds it for 3, 7 or 20 s. B releases a later HTLC, restores a backup from before that, and force-closes. A stays away for 10 or 100 s.

| watchtowers | cases | B's gain, msat | A's payment | C's invoice |
| --- | ---: | ---: | --- | --- |
| None | 6 | 1,136 | `settled` | `settled` |
| A's | 6 | -999,964 | `failed` | `settled` |
| A's and B's | 6 | -999,964 | `failed` | `settled` |

**Rejected design, not tried.** The ledger could apply only the ids of a response's release against a stale closer, but a cheater can declare itself stale and claim an HTLC that it released earlier.

**Fix.** The returning payer treats a voided HTLC like one that the backup lacks: it books the payout once the registry has answered, and pays an owed one by a late settle. The wire and the storage are unchanged.
An HTLC is voided if the paid proof has it unpaid, the payer's release is newer than that proof, the payer's own proof still has it, and no release names it.
A released HTLC has left the payer's proof or is in the newest release, so a cheater gains nothing. An HTLC that the payer has settled has left its proof too, so it is not paid twice.

**Simulated, after the fix.** With A's watchtower, all 6 cases have the gains and the result of the case without one, and pass the checker. A hold that fails is not paid.
A cheater that registers a released and an unreleased HTLC is paid only the latter. Seed 9501098350 and the 20,000 seeds from 9600000000 pass.

**Limits.** Like every refund, this needs a payer that has kept its data. The model of payments has no watchtower, so the model check does not cover the rule, and no test with real processes does.
