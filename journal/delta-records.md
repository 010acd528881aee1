# Delta records

**Problem.** A hop stores 3,600 bytes in its nodes' WALs. At 90,000 hops a second that is 320 MB/s on one machine, before the host
daemon's padding and the snapshots that the log's size triggers.

**Method.** The bytes of all WAL records over the acknowledged HTLCs, in `simulate` of `generate mission --nodes 250 --seed 72 --warmup-ms 2000
--baseline-ms 1000 --attack-ms 4000 --recovery-ms 0 --slow-jam-ticks 100`. The simulator hardly batches, and has 2.67 records for each hop.

| variant | bytes for each hop |
| --- | ---: |
| Format 4 | 3,597 |
| Only the changed totals | 3,298 |
| Only the changed part of an HTLC | 3,428 |
| **Both** | **3,129** |

A delta is chosen by comparing the other stored fields before and after each change, so no caller can forget to ask for a whole record.

**Wrong guess.** The estimate was 1,700 bytes for a forward. The onion alone has 858, and must stay, or an add that a restart interrupts
could not be retransmitted. What else remains, by reading:

| part | bytes | why it stayed |
| --- | ---: | --- |
| The grant, again in `SlotFreed` and `SettlementObserved` | 150 | An HTLC can be added and deleted within one record, so a reference to it needs a new order of the entries |
| The header and the empty signature of each sent proof | 190 | Replay would have to hash each HTLC list again |
| The sender's payment and the receiver's invoice, whole at each step | about 400 | The archives store the same encoding |

**Look-ups.** Indices in place of the HTLC maps were not built. In a profile of 250 real nodes on four cores, `get_incoming` and `get_outgoing` have 0.7% of the
samples together, and in the simulator 2,500 instructions for each hop, under 1 µs. The rest of their time is the first cache miss on a record, which an index would have too.
The lists of changes keep their buffers instead. They made about 10 of a hop's 70 allocations. That gain in CPU time is below the noise, and was not measured.
