# K2: `run --standby` with ticks of 10 s fails its audit

**Found by** a run for the standby's measurements. It failed promise 2 for two rows, and promise 3 for 123 msat.

**Cause.** The run's drain timeout of 10 s ended it while swaps were still held. A sender books its upfront fee with the attempt, and a
forwarder when the forward ends, so the sums differ by the fees of the pending rows. The product lost nothing.

**Evidence.** `generate mission --nodes 24 --tick-ms 10000 --faults 59 --outages 0 --slow-jams 0 --mass-expiry-htlcs 0` has 31 swaps with holds of 710 s or more.

| run | result |
| --- | --- |
| `2e94297`, `--standby --drain-timeout-ms 10000` | 31 rows are pending. The sums differ by 11,108 msat, which is exactly those rows' upfront fees |
| `86c93d4`, `--standby`, the default drain timeout, and holds of a twentieth | No violation. Both sums are 941,299 msat |

**Fix.** The reports now say that the drain timed out ([K53](K53.md)).

The cause is inferred for the original 123 msat, whose records are gone. No run has drained the full-length holds.
