# Regions, and faults of whole hosts

## One host against several

No test had compared them. The first version of the comparison failed at once: 60 HTLCs on each channel against 30, and twice the
upfront fees, because the launchers' Borsh encoding skipped an invoice's lock kind. With that fixed, every column of every row but the latency is
equal, and so are the invoices, each node's HTLCs and fees, and the ledger's transactions. Reading the exchange showed two more differences: the merged
report took "with a host daemon" from the first host alone (fixed), and a remote invoice has a timeout of 5 s where a local one has none.
A third was in the cost: invoice batches shrank with the number of hosts, which [launchers-at-scale.md](launchers-at-scale.md) ends.

## Where the delay goes

| Option | Verdict |
| --- | --- |
| The sender's connection task, as `testing.link_delay_ms` | It takes the peer off the host daemon, so a regional run would measure another data path |
| A TCP relay for each channel | Two descriptors for each of 160,000 channels, and nothing behind a host daemon |
| The receiver's driver | Chosen. It is the same for every transport. It costs a second wake-up for each message, and handshakes have no delay |

The ledger's links pass through proxies in the launcher, which already existed for `isolate`. They delay handshakes, the leader search and consensus, with no
code in the ledger or its client. That costs two descriptors for each node and distant replica, so one launcher holds about 2,500 nodes in five regions.

On 200 nodes of `global`, the simulator gives a p50 of 390 ms and a p99 of 606 ms. Real processes on 4 shared cores gave 438 and 696 ms, at 400 ms ticks. At 25 ms
ticks that run had not drained after 200 s, since the sequencer waited for a distant majority in each block.

## Who was hit

Expanding the fault of a region into one fault for each node was the first idea. It makes 4,000 faults, and the audit compares each row with each
fault. So a fault keeps its group, and the scenario holds the placement, which answers "is this node hit" in constant time. The launcher fills in the
hosts from the manifest, and the copy of the scenario in the output directory carries them to the audit and to `simulate`.

## Unpadded demand

Reversing half of the rows makes demand circulate, but halves the hot merchant's load and proves nothing about feasibility. The generator replays each row on
a model of the balances instead, with a bidirectional search: 68 s for 20,000 nodes, against 20 s for padded channels.

The first version dropped 4.3% of the rows. The guess that one unreachable creditor blocked all payouts was wrong: skipping it changed nothing. The cause
was three merchants behind one target channel, which was full before any of them was due for a payout. A blocked row now triggers a payout, and 2,000 nodes
get 376,346 rows, payouts included, for 375,000. With 0.2% of large payments, those were 80% of the value, so the share is 0.04%, and they are half of it.
