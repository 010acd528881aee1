# Failing campaign seeds

## The seeds of 0.4.0

Each fails at `c55bb2d`. Later commits shift the schedules, so each cause has a directed test in `crates/sim/tests/sim`.

| seed | violation | cause | test |
| --- | --- | --- | --- |
| 9267467 | Both legs or neither | K29. A memory snapshot drops the swap's invoice, and the application pays before the incoming channel is rebuilt | `swap_keeps_both_legs_after_a_memory_snapshot_from_before_its_invoice` |
| 610276780 | Both legs or neither | K29. A backup drops the invoice, and the payment starts after the incoming leg has expired | `swap_keeps_both_legs_after_its_invoice_is_lost`, which existed |
| 610471128 | A failed payment is unpaid | K345. Two processes generate one key for one invoice. The first fails it, and the second pays | `key_that_one_process_reports_as_failed_is_not_settled_by_another` |
| 610442761 | Atomicity | The checker. It ended the drain while a restored forwarder was asking for the tag of a detached HTLC. It waited for that only if an invoice was `accepted`, and the receiver had lost its disk too | `drain_awaits_the_late_settle_of_a_lost_detachment` |
| 3900015396 | A settled payment is paid | A defect, below | `foreign_registration_of_a_plain_lock_does_not_settle_a_payment` |

A sender reported `settled` once its lock was registered before the last hop's expiry, because every hop is then owed. But a release voids a
registration. Only its receiver can open an attempt lock, and a node that knows the opening never releases. Anybody can register a plain lock, and
its receiver may not know. Here a third node registered, the paused receiver later released, and the sender had by then lost its decision
to pay with its disk.

A registration now confirms the settle of a plain lock only after its fulfill. Otherwise the payment shows its preimage, and stays `pending` until
the peer or a close has the settle.

Three more seeds failed only with a prototype of short expiries, which was not built. They reproduce on that prototype with a delta of 8 ticks and a window of 4 s.
Each has a second process of one node, and none depends on the expiries, which only shifted the schedule.

| seed | violation | cause |
| --- | --- | --- |
| 9119911 | A failed payment is unpaid | K345. Both processes generate the key `…-generated-1`. The first fails it, and the second pays |
| 9192980 | Both legs or neither | K29. The first process accepts the incoming leg. The second lacks that invoice, and pays before it has rebuilt the incoming channel |
| 9211035 | Both legs or neither | K29. The same, but the second process pays after the incoming leg has expired |

## The seeds of `c275bbb5`

Three of 300,000 failed.

| seed | violation | cause | test |
| --- | --- | --- | --- |
| 9200064257 | Both legs or neither | K29. A backup drops the swap's invoice, and the application pays without `max_expiry_tick` while the incoming channel's peer is unreachable | `swap_keeps_both_legs_after_a_backup_from_before_its_invoice` |
| 9200011388, 9200170536 | One proof per sequence | A defect, below | `add_that_a_stale_peer_has_forwarded_is_not_dropped` |

### A dropped add that the peer had received

A stale payer [drops an undelivered add](part-tests.md#two-losses-of-funds) of a part, or to a peer with a parallel channel. In these two seeds, and by its description in 8400022449, the payee had received
the add and lost it too. That looked like a harmless repeat of a sequence number, within K32. The directed test shows that it costs the payee the whole amount if it had forwarded the add. The retransmission of 0.4.0 repaired that.

When both ends have lost data, the payer cannot tell whether the add is from an abandoned fork or was delivered. One end can lose the amount under either rule.

| option | verdict |
| --- | --- |
| Always drop | Two ordinary restores cost the payee the amount |
| Keep the add whenever the peer has rebooted after a crash | Covers a hidden rollback of the peer, but then one forked disk and an intact peer cost the payer the amount |
| **Keep it if the peer's `Reestablish` has `is_stale`, or lacks a signature of that peer which the payer holds** | The payer can lose only with a forked copy and a second loss |

A false `is_stale` gains a cheater nothing new, because the payer's `Reestablish` has already shown it the signed proof with the add. Nor does a true one tell it more than the evidence beside it.
A payee whose rollback nothing has revealed can still lose such an add, which takes the triggers of both K25 and K32. [A later rule](#a-dropped-add-that-the-peer-restores) narrows that.

### A witness that vouched too early

Seed 8300075911 reused a feed index: a machine booted from a snapshot, its first process was killed before its first write, and the witness vouched for the disk to the second. The same verdict also ends the waits of unwitnessed channels.
The first guess was that only the simulator did so, since the real witness has a test for a process that wrote nothing. That test never started a tail. A hosted node does before its first record, which advances the counter.

Until that record is durable, such a counter is now stored like one of another boot: it reveals a loss and proves nothing else. The simulated witness likewise vouches only after a write.

## A fresh million

Each range has 100,000 seeds. The code changed between them, and the last two ran with the stricter checker of [its review](check-review.md). No checker exception was added, and every failure was read in its trace.

| first seed | commit | failures |
| --- | --- | --- |
| 9,300,000,000 | `e9b3f0af` before its rebase, without the watchtower's changes | 9300003613 (A), 9300020821 (C) |
| 9,400,000,000 | `e9b3f0af` | 9400033598 (B), 9400052661 (A) |
| 9,403,000,000, and so on by millions to 9,407,000,000 | `69e952b4` | 9406072113 (E), 9407017149 (D) |
| 9,408,000,000 | `4c0cdf03` | 9408017003 (F), 9408052923 (G), 9408086462 (B), 9408087214 (A) |
| 9,409,000,000 and 9,410,000,000 | `e9de17d0` | 9409023866 (A), 9409051887 (A) |

| kind | known issue | schedule |
| --- | --- | --- |
| A | K32 | A restored payer drops an undelivered add, rightly, since its intact payee has lost it in a power loss. The payee then restores a copy with that unsynced write. It force-closes the channel, or in 9400052661 the payer adopts its dropped proof. `channel_stays_open_after_its_payee_restores_a_dropped_add` |
| B | K29 | A second process lacks the swap's invoice, and pays after the incoming leg has expired |
| C | K25 | A hidden rollback makes the swap's invoice `open` again, so the node takes its outgoing leg for the first one, and pays it alone. `swap_keeps_both_legs_after_a_hidden_rollback_of_its_acceptance` |
| D | K25 | Both ends resume from memory. The receiver rebuilds the channel before it reaches the ledger, from a payer that has lost the list of its settles. The paid invoice stays `accepted` |
| E | K340 | The detachment was only in the forwarder's final proof of a force-close |
| F | K23 | After an empty disk a forwarder detaches an HTLC and cannot fund its late settle. It then restores a backup from before, whose undelivered settle the peer's proof supersedes. The model of payments has this exception |
| G | none | The checker keeps a dropped add while its payer signs nothing more, and requires it to be paid for the forward of its onion. That onion was delivered and paid on a parallel channel. `check_circuits` now leaves an unpaid add that its payee never stored to a stored and paid copy between the same nodes, which it checks as before. `dropped_add_need_not_pay_for_the_forward_of_its_delivered_copy` |

### A dropped add that the peer restores

Kind A has the trigger and the harm of K32, but 0.4.0 would have survived those schedules, because it retransmitted the add. It is the price of the rule that drops it, which prevents a loss of funds with one lost disk. These designs
would remove it entirely, and neither was built:

| design | obstacle |
| --- | --- |
| Retransmit the add, unlinked from its source, and pay it only on the payee's fulfill | A payee that has merely restarted holds a part until its deadline, and claims it if it is owed |
| A stale payee adopts a conflicting proof if the payer shows a later signature of that payee | A cheating payer could then lower what the backup proves, where the payee now force-closes |

The traces of all five seeds have one more fact in common: no other process of the payer had run between its backup and its restore, so nothing can have replaced the add.
A fork of the disk needs such a process, which the ledger shows as a missed grant. And a payee can have had the add only if it may lack writes, which it knows.

| the payer keeps the add, besides for a stale peer | result in the directed tests |
| --- | --- |
| Never, as before | The force-close. A payee with a hidden rollback loses 1,000,000 msat, which had only been read |
| If it has missed no grant | Both are gone, and 100,000 seeds from 9,500,000,000 had only a K29 (9500039319). But the guess that every fork has a grant was wrong: a process that resumes from memory keeps its own, and then lost 999,930 msat |
| If the peer may lack writes | Rejected above. The model's mutant `MissedGrantDropsAdd` forwards an add twice |
| **If it has missed no grant, and the peer may lack writes** | All three are gone |

The `Reestablish` has a second flag, `may_lack_writes`, and the missed grant is stored until no channel is stale. A false flag gains a cheater less than a false `is_stale`.
The three seeds that still reproduced before this change pass, as does 9408052923.
Of 100,000 seeds from 9,502,000,000, none fails. Of as many from 9,501,000,000, three fail, and each also does at `915854a9`, before this change. They were only read in part.

| seed | schedule |
| --- | --- |
| 9501034586 | A swap pays one leg after a second process has started, probably K29 |
| 9501087042 | A node that resumes from three memory snapshots, two of them in a ledger outage, pays its own invoice twice around a circle, probably K25 |
| 9501098350 | A stale payee force-closes, its payer misses the dispute window, and watchtowers respond. The response for the payer has a release that is newer than the stale proof, so by the ledger's rules its pending HTLC does not count, and the payer releases the source. The stale payee had forwarded it. The checker is right: this was [K364](K364.md), which is fixed |

Each remaining case needs one more fault than before, and has an expected-failure test. None existed in 0.4.0, which had neither parts nor forwards on parallel channels.

| remaining case | test |
| --- | --- |
| The force-close, if the payer also restarts before its restore | `channel_stays_open_after_its_payee_restores_a_dropped_add` |
| The rolled-back payee's loss, with the same restart | `add_that_a_rolled_back_peer_has_forwarded_is_not_dropped_after_a_missed_grant` |
| The resumed payer's loss, if its peer also reboots. The earlier rule had prevented this one | `successor_that_a_memory_snapshot_lacks_is_not_paid_twice_to_a_rebooted_peer` |

A durable count of a channel's sessions might separate the cases better, since a process that replaces an add first has a session in which it does not send it. It costs a write
for each channel and connection, and was not built.

## 700,000 seeds from 9,700,000,000

Eleven fail at `863c5f0b`, all with a lost, copied or rolled-back disk. [K364's fix](K364.md) removes 9700131406, 9700175001 and 9700393916. **The other eight are not traced.**

| disk fault | failed check | seeds |
| --- | --- | --- |
| A second process | both legs or neither | 9700048850, 9700375752, 9700507195 |
| A second process | no unjustified close or alert | 9700321135 |
| A memory snapshot | receiver's report | 9700191717, 9700446044 |
| A hidden rollback | both legs or neither | 9700388985 |
| A close from a backup | both legs or neither | 9700561131 |
