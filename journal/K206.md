# K206: the old process of a replaced ledger replica still voted

**Found by** a model tester, on real processes (`services/replaced_replica_still_votes.py`).

**Symptom.** A replica hung and was replaced. When it resumed, it formed a second majority with a replica that was cut off from the
others. Both leaders confirmed a transfer, and one transfer was lost.

**Cause.** Incarnations were compared only at a start. A catch-up also copied the log before it raised its incarnation, so a running
old process could acknowledge entries in between.

**Fix.** Every call and response between replicas carries all incarnations that its sender knows (`consensus/fence.rs`). The receiver
stores higher ones, and accepts nothing but a status exchange if either end is replaced. A replaced process marks its disk as incomplete
and exits. A catch-up announces its incarnation first, and adopts the votes and logs of a round in which all replicas report the same
incarnations, which covers two simultaneous replacements among five. An incarnation rises by a random step, so two disks that claim one
index at once get different numbers.

**Test.** `old_process_of_a_replaced_replica_stops_instead_of_voting` in `sablewire-ledger`. Without the fix, a query misses a confirmed
channel. Simultaneous replacements whose old processes still run were only reasoned about.

**Cost.** The replicas' wire format changes, by about 100 bytes per message. A catch-up needs at least one more round, and waits until every
other replica that is catching up has also reached all. Starting a replaced disk again now stops its replacement.
