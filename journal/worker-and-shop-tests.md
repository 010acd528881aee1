# Testing the workers, the feeds, the books and the watchtower

A model tester that wrote none of these tested them on real processes. The machine had a load average of 100 to 600 on 32 cores, so no latency or success rate here is a measurement.

## Defects

| defect | found by | fix |
| --- | --- | --- |
| A wake-up consumes the driver's waker, and only a source that was not idle registered it again. After a wake-up that left every polled source idle, the driver slept until its next timer or write. A preempted worker or a disabled `select!` branch causes that | Reading, then a unit test. Not observed on processes | Each poll registers. The cost is not measured |
| A watchtower's response replaced another for a fee if it exceeded that one. After an honest close, the holder of the read-only token could spend a fee for each old response | Reading, then the simulator | The payout must rise by more than the fee. After a cheating close the fees can still consume the gain |
| The load generator took `not_primary` for a final refusal of a row whose earlier request had been interrupted. The client library was right | `random-faults --standby` | It repeats the key |

## `random-faults`

| variant | before the fixes | after them |
| --- | --- | --- |
| `--host-daemon --host-fault-interval-ms 10000 --seed 4301` | Every promise held | Not run |
| `--standby --rate 300 --duration-ms 130000 --seed 4302` | Seven paid rows recorded as failed. Victims kept 63% of their success | No violation. Victims kept 85%, which misses promise 5 |
| The first scenario on three loopback hosts, with `--host-fault-interval-ms 15000` | Promises 1 and 2 violated | Every promise held |

No fix is known to explain the last row. Host daemons took up to 4.2 s to return from a 300 ms fault. A relay was therefore still stale from 46 to 61 s when its merchant lost its disk at 56 s, and their
channel returned to its state of 23 s, which cost the merchant 7.7 billion msat. That is the documented limit for two lost disks, which the schedule avoids only if recoveries are prompt.
Two senders needed 10 and 12 s to recover, and reported `outcome_unknown` later than the audit allows. The audit is unchanged.

The three hosts were run again later, with trunks, 200 nodes and 1,000 faults, on a machine with a load average of 80 to 270.

| seeds | variant | result |
| --- | --- | --- |
| 7101 to 7103, 7106 | A host daemon's fault every 15 s, on 24 shared cores | Every promise held |
| 7105 | Standbys, and a relay's fault every 15 s | No violation. Victims kept 89.8% on saturated cores, which misses promise 5 |
| 7104 | As the first, on 3 shared cores | One row of 198,780 violates promise 2, with a late `outcome_unknown` |

The logs explain that row. Its sender was restored at 30.9 s, and took 1.5 s to start where the audit allows 1 s. One peer lost power at 33.2 s, just after they had connected, and the ledger was cut off when it returned. The sender
was thus stale until 37.5 s, and the row at 37.9 s was within 5 s of that. The answer is the one that the protocol requires, and the audit's bound assumes a prompt start. No funds were lost.

## A shop

A sender paid bursts of 4,000 labelled invoices, a seventh of them without an amount, and repeated keysends, over one forwarder with two channels to the shop. Every node spliced and transferred.
The nodes, the host daemon, the shop's standby and the ledger were killed or paused every 1.5 to 5 s. The sender started or stopped its workers up to 27 times in a run, the shop 4 times, and the forwarder never.

In four runs with faults and 138,000 settlements, each feed had every result once, each label kept its invoice, and the movements summed to the funds, also at sampled dates, without an adjustment.
Two of those began with an upgrade from 0.4.0, one with 20 held payments. A fifth lost its consumer to a status 500 that the script did not retry. Sixteen kinds of hostile label stayed text in queries and in CSV.
Without other faults, restoring the sender and then the shop gave one adjustment each, one warning in the feed, and no second payment of a keysend. Force-closes and late settles were not tried.

Half of the payments of those bursts failed with `channel_congested`, also without faults.

## Only read

- `crates/memory` keeps the contract of `GlobalAlloc`, and its uses of `brk` and `madvise` are harmless when refused. `set_buffer_reuse` calls `mallopt` while other threads allocate, and they read its thresholds without a lock.
- A keyed keysend's secret is the `payment_secret` of an invoice for a hash that depends only on the receiver and the key. Whoever can guess the key, and can make the sender create an invoice for that hash,
  can pay the keysend first, so that the real one fails. [A separate derivation](keysend.md) now prevents that.
