# An operator's trial, and lists of rare items

A model tester who had written none of the code ran a hub and a shop from the users' docs alone, on real processes with default settings, and only then read the source.

## The trial

| step | result |
| --- | --- |
| Join a cluster, get funds by a push and a splice, open four channels | Worked. The guide did not say how a new node gets funds, or why its alias is missing at first |
| 600 holds of 25 s beside honest traffic | All 557 honest payments settled. `alerts` named only the attacker, and kept the alert across a restart |
| A splice, a rebalance, SIGKILL of the primary, its return and a switchover, under traffic | All 310 payments settled |
| Withdraw, and reconcile | The books of five nodes equalled their funds. In three periods the books, `export` and `feereport` agreed to the msat |
| Labels, both feeds, an invoice without an amount, a refund by `keysend` | As documented |
| A peer force-closes from an old backup, and the node stays away for the whole window | Its watchtower obtained 31,000,000 msat, where the backup showed 1,000,000 |

| tripped on | fix |
| --- | --- |
| Periods took only Unix milliseconds, and no movement showed a date | `--start` and `--end`, and dates in the table and the CSV |
| The guide named `ledger status` for the dispute window, which needs the ledger's private key | `getinfo` shows it |
| A successful `standby switchover` printed `disconnected` and a warning | It waits for `in_sync` |
| A returning primary logged that two copies must not run, and then became the standby | New text |
| `explain` said that 403 of 242 slots were in use. That limit binds only the reserve | New text |
| `denied_fee_msat` kept rising after the customers had stopped by themselves | Only documented |

## Other checks on real processes

| check | result |
| --- | --- |
| stderr is a full pipe, at the level `debug` | 200 of 200 payments were forwarded, and SIGTERM took 1.2 s |
| 700 requests wait for a held payment; 700 wait on a feed | 512 and 448 waited, and the others got 503. `getinfo` took at most 2 ms |
| 700 idle sockets on each port | `getinfo` took 1.0 s, the age from which a connection is evicted. A payment took 32 ms |
| The shop is killed or terminated for 1 s, at 500 payments a second | All 3,000 settled in each case |
| The shop is paused for 3 s; for 15 s | No alert. In the first case the sender answered 9 of 3,000 requests with `node_overloaded` |
| WAL records of a shop for 500 payments, without and with a waiting consumer | 506 and 504, against 505 and 504 |
| [K344](K344.md): a restore with a clock three days ahead, by libfaketime, and then its correction | Failures were final, and a restart accepted the key of an earlier invoice |
| [K345](K345.md) | Generated keys have their random suffix. Two processes were tried only in the simulator |
| The getting-started guide and `pay.py` of release 0.4.0 | Work unchanged |
| The three pages in Chromium, at 390 and 1,280 px | Usable, also by keyboard. A minimum width for the last column of the reports' tables hid it on a phone, and was reverted |

## Lists of rare items

**Problem.** `listmovements --kind adjustment` read every movement. The benchmark of the commands had only expired invoices, which hid that four filters by status read every settled result.
Their pages were bounded, but a command follows the cursor to the end.

| command, with a million settled payments | before | after |
| --- | --- | --- |
| `listmovements --kind adjustment` | 433 ms | 4 to 6 ms |
| `listpayments --status pending` | 615 ms | 4 to 7 ms |
| `listpayments --status failed` | 636 ms | 4 to 8 ms |
| `listinvoices --status cancelled --reverse` | 877 ms | 5 to 7 ms |
| `listinvoices --status outcome_unknown` | 646 ms | 4 to 6 ms |

These are medians of `finished_payments 1000000`. *Before* is one run on four cores of a loaded machine, where an idle one had taken 406 ms for the first row. *After* is three runs on 12 cores of an idle one.

Only the chosen options were built.

| list | option | verdict |
| --- | --- | --- |
| Movements | A mask of kinds for each file | A merged file has almost every kind |
| | **The archive's second order, by kind and index** | The feeds already use it. It costs 16 bytes for each movement, and needed reads in reverse |
| Failures | **Read only the unpaid archive** | A paid version of an invoice can override an unpaid one, so the paid archive's filters are asked for each hash |
| Unknown outcomes | A second order too | Files of earlier releases lack it, and a standby rebuilds a file from its records and compares the checksum |
| | Their indices in the snapshot | One loss can make 500,000 |
| | **A mark for each 1,024 indices** | What an earlier release has archived is still scanned |

**Remains.** A filter still reads all entries in memory, so it is slow beside hundreds of thousands of open invoices. All figures are with the files in the page cache.
