# Testing the sender's jobs, the absent nodes, the stale flag and the filtered lists

A model tester that wrote none of these tested them. The machine had a load average of 150 to 500 on 32 cores, so no latency or success rate here is a measurement.

## Defects

| defect | found by | fix |
| --- | --- | --- |
| A job's onion started an attempt after `timeout_seconds` | Reading, then the simulator | `finish_onion` plans again, which fails the payment |
| A receiver that had lost the ledger and two of its four peers was not paid. With the ledger it was paid in 0.7 s | Reading, then the simulator | The list shortens a payment only while the sender's retries are futile |
| The campaign rejected a correct refill, whose amount equalled that of a refused request (seed 7100000009) | 6,000 fresh seeds | The comparison applies only to a withdrawal without its deposit |
| The promise check could not explain a voucher at a hub that later lost its disk (`splices`, seed 11) | That scenario | The previous hub's history shows the failed attempt. The same record passes, with exact balances |
| Its self-test missed a mutation that left a valid record: a failed forward, at a hub with a data loss, of a payment that had a failed attempt (`faults --hostile-relay`, seed 2) | That run | The mutation selects a payment with one attempt |

## `Reestablish.is_stale`

In the test of a forked successor, a false flag costs the restored forwarder 999,929 msat. The flag adds nothing, though. The forwarder's own `Reestablish` has the signed add, and a peer that
only echoes that proof costs it 998,829 msat. [The limits](../docs/protocol.md#limits) have the case. An honest peer that is killed at the same time does not set the flag.

## A receiver's exposure

The replaced test and its two neighbors catch each of five planted bugs: no check at the add, none at the reveal, no refusal while a reveal waits, and limits of 15% and 35%.
Two to eight holds that ended together, with 45% of the capacity and round trips of 20 ms and 1 s, all settled at their first attempt.

## The sender

| test | result |
| --- | --- |
| 14,000 campaign seeds, all with jobs that took up to 40 or 500 cycles and finished out of order. The simulator's jobs normally take one cycle | No violation |
| 20 bursts of 3,000 payments from one of 300 real nodes, on unpadded channels. Half had `timeout_seconds`, and half a tight fee limit. The sender was killed twice or paused four times, or its neighbors changed their policies | Each invoice agreed with its payment, and the sender's funds were exact. None stayed pending or exceeded its fee limit. Results came at most 2.3 s after the timeout |

## Filtered lists

The campaign now compares them with a scan in one run of eight. Checking every run of 20,000 seeds found no difference, nor did 2,000 seeds whose snapshots lacked the marks of unknown outcomes, as those of 0.4.0 do.
That comparison caught a missing mark and a wrong range of a kind. It never met an archived cancellation with a later paid version, so that branch of `list_unpaid` has no test.

A data directory that 0.4.0 wrote, with nine unknown outcomes each among its payments and its invoices, gave equal lists after the upgrade, a kill and a stop. Formats 1 to 3 were not tried.

## The promise check

At `915854a9` all eight scenarios passed with seed 1. So did `faults` with three replicas, with a hostile relay (seed 2), and with those two and trunks. At `1b33a4ac`, `faults` and `parts` passed with seed 3,
and `splices` with seed 11. The self-test detects every mutation of these records.

## Only read

- Nodes that share a relay with at most a few others can get those listed as absent, if they take the relay's probes and leave them unanswered. Each needs a channel, and must reach the relay.
- Each change of the list with a returned node empties the senders' route caches. One flapping node thus shortens their lifetime from 10 s to a heartbeat interval.
- Any client can fetch the complete list with two small requests. Only the ledger's fair queue limits that.
- The watchtower's rule that a closer cannot submit again costs an honest one nothing, since a node submits once.
- After a turn that no replica accepts, a hostile relay can delay a node for 64 s. A claim now retries a busy ledger at intervals of up to 1.6 s, so it gets about six tries within a deadline.
- No defect was found in the use of AES-GCM-SIV, the keysend key, or the witness. The simulated witness vouches in the same cases as the real one.
