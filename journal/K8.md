# K8: takeovers near a ledger outage are not seen to finish

**Found by** `experiment random-faults --standby --rate 300 --duration-ms 130000`.

**Cause.** A takeover needs a grant, and that experiment's ledger has one replica. The launcher watches for 2.5 s or until the fault ends,
and a pause or an isolation that ends before the ledger returns causes no takeover.

**Evidence.** The same command on ten cores, with `recoveries.csv` joined to the fault schedule:

| of 979 node faults | `2e94297` | `86c93d4` |
| --- | ---: | ---: |
| Not seen to finish | 73 | 60 |
| Of those, without a ledger outage during the observation or in the 0.6 s before it | 0 | 0 |
| Of those, with the ledger up for 1 s or more after a takeover was due | 11 | 0 |
| Seen to finish after a ledger outage | 170 | 183 |
| Their longest time from the ledger's return | 1,956 ms | 1,070 ms |

Both audits were clean, and nothing was changed. The 11 of `2e94297` are not explained, and the run was not repeated with three replicas.
