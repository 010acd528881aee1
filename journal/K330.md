# K330: a removed former primary took the node back with its old data

**Found by** a model tester, on real processes.

**Symptom.** The primary crashed. The standby took over, ran `standby remove`, and settled an invoice. While it restarted, the former primary
started and got the node. The invoice was gone, and the member that had it exited.

**Cause.** A crashed primary starts as a candidate. Without a standby in the record, the ledger grants the node to any disk, as a restore needs.

**Fix.** A member without a grant reads the ledger's record before it asks for the node. If that has no standby, and a later grant to another
address, it becomes a standby. A takeover and a promotion skip this. The ledger cannot apply the rule, because a claim does not show a membership.

**Test.** `removed_former_primary_does_not_take_the_node_with_its_old_data`. It fails without the fix.

**Cost.** One more round trip to the ledger at a primary's restart. If the other member is lost for good, the removed one needs `promote`.

**Remains.** By reading: the check and the request are two steps, so a member that is paused between them during both a takeover and a removal
is not stopped. It has no expected-failure test, and a fix was not attempted.
