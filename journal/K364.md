# K364: a watchtower's release voids a stale closer's pending HTLC

A model tester turned campaign seed 9501098350 into a directed test. It is open.

**Problem.** The ledger counts an HTLC only if its proof is no older than any submitted release. A payer that responds itself also submits its newest proof, which still has the HTLC.
A watchtower's response has the payee's release without that proof, so it voids every pending HTLC in a stale payee's backup. The payer returns, finds the HTLC unpaid in the payout, and fails it.

**Simulated.** A pays 1,000,000 msat through B to C, which holds it for 3, 7 or 20 s. B releases a later HTLC, restores a backup from before that, and force-closes. A stays away for 10 or 100 s.

| watchtowers | cases | B's gain, msat | A's payment | C's invoice |
| --- | ---: | ---: | --- | --- |
| None | 6 | 1,136 | `settled` | `settled` |
| A's | 6 | -999,964 | `failed` | `settled` |
| A's and B's | 6 | -999,964 | `failed` | `settled` |

**Designs, neither tried.** The ledger could apply only the ids of a response's release against a stale closer, but a cheater can declare itself stale and claim an HTLC that it released earlier.
Or the returning payer could detach the HTLCs that the payout has voided and that the payee has never released, and pay them by late settles, as it does those that the backup lacks.
