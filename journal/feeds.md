# The feeds of settlements and results

**Problem.** At 2,000 payments a second, a consumer that was away for 3 s missed 3,974 settlements, because the event stream holds 4,096 events in memory.
A restart of the shop's node failed about 250 payments. A feed must add no write and no measurable CPU time to a payment.

## Storage

Only the last option was built.

| option | verdict |
| --- | --- |
| A log of its own | A second file for each batch, with its own retention, backup and repair, and a look-up by index in up to 60 segments for each item |
| The feed index as one more hashed key of the archive | No new file. But holes, which retention and restores make, can only be probed one by one, at about 3 µs each |
| **The feed index itself as the key's fingerprint** | The key table is sorted by fingerprint, so a range is a sequential read that skips holes. It needs no hash and no filter bit |

A result grows by 9 or 10 bytes, its key table by 16, and its WAL record by about 19. A flag in the key entry keeps these entries apart from the hashed ones, and the files of format 4
stay valid byte for byte, which the standby's repair needs.

Every API call forced a WAL record. A receiver writes a settle lazily, so a waiting consumer would have added up to one write to each payment. Its read now waits for the record that is due anyway.

## Indices after a data loss

A disk restored to index 100 would hide its next 50 settlements from a consumer at 150.

| option | verdict |
| --- | --- |
| Refuse an index beyond the end | Stops working as soon as the node has caught up with the consumer |
| An epoch beside the index | Every consumer must handle it, and one that does not loses money |
| Jump to the wall clock in microseconds | A wrong clock at one recovery breaks the next |
| Jump when the loss is noticed | A hidden rollback is noticed only after other channels have settled payments |
| **Jump to the range of the incarnation, unless a witness or a takeover vouches for the disk** | The ledger assigns each incarnation once. The cost is a jump after each reboot |

Results that precede the grant get their indices at the grant. The campaign checks that each feed equals the node's results, and that no index names two of them.

**Wrong guess.** The warning was tied to marking the disk stale. A pure receiver signs nothing, so its hidden rollback shows only as a peer's unproven claim, and gave no warning.
A loss that is noticed late must jump too, or a consumer that is ahead never reaches the warning. The campaign found that in 1 of 15,000 seeds.

## Restarts of the receiver

The forwarder answers `peer_unavailable` at once, and the sender had no other route. In the shop test at 100 payments a second, 14 of 1,000 failed. With up to three waits of 700 ms, none does.
Holding the HTLC at the forwarder would occupy slots for every dead peer. A receiver with many channels needs a second rule, or the eight attempts are spent within milliseconds.

At 2,000 a second, an outage of 1 s leaves 2,000 retries for channels of 483 slots. First 1,423 of 100,000 payments failed at the forwarder's full channel, and after that fix 232 at
the sender's own. Both now wait, but only just after an outage. Waiting for every full channel would delay each failure under a jam.
