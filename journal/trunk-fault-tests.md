# Fault tests of trunks

A model tester who did not write the trunks ran these on six shared cores. None showed a defect.

| test | size | result |
| --- | --- | --- |
| `checks/promises --trunks`: `faults` (1 and 3 replicas), `outages`, `standby` | Three daemons, and one node without | Every check passed |
| Four launchers with node faults, workers, and killed or paused daemons: with disk faults; with a host without a daemon; with standbys | 46,000 to 220,000 payments each | Clean audits. In the two whose logs were compared, every session between two daemons ended on its trunk |
| The promise check's network under pipelines of about 3,500 payments a second, with a fault of a trunk, a daemon or a node each second | 541,000 settled, 143 faults, 441 moves from a socket to a trunk | The clients' results equal each node's totals and balances |

**A kill does not show a frame that precedes its record.** The last test passed on a build that sent ordered frames before the write:
a SIGKILL must fall between the two system calls, and must take the nodes too, or they repeat the record. With a sleep of 15 ms before
each write, that build logged ten data losses in 30 s, and the real order none in 70 s. The host test `ordered_frame_crosses_a_trunk…` fails
on that fault too. Use such a sleep after a change of the shard's cycle.

**A long drain.** Three runs with many failed payments drained 45 to 55 s after their last row. In the one that was sampled, no node had a pending HTLC
meanwhile. The likely cause, not tested: an idle pass compares `wal_record_count` too, and each unpaid invoice writes a record when it expires after 60 s.
