# K32, K42: a channel returns to an older state

**Found by** the simulator's campaign, in seed 120083511 of 0.3.0. A model reviewer listed its exception as a bug. Both are open.

**Symptom.** One end of a channel loses its disk, and the other loses its own (K32) or cheats (K42). A payment is undone, or an onion is forwarded and paid twice.

**Assumptions.** A payment is final without a ledger transaction, and a node without a standby stores its channels only on its disk and at their peers. A standby
or a ledger write for each payment removes the proof by adding a third copy.

**The balance.** A and B have backups of state n, which is also the last that the ledger has heard of.

1. Nothing more happens. Both lose their disks, and are restored.
2. A pays B, which gives state n + 1, and both report `settled`. Both lose their disks, and are restored. No heartbeat falls in between.

The two disks, the ledger and every other node are equal bit for bit. Any rule gives both histories the same balances, but the right ones differ by the amount. Waiting
does not help, because no further information exists. For K42, A keeps its disk in 2 and sends exactly what it sent in 1. A heartbeat with a summary of the channels
would shorten the exposed time to one interval, or one ledger outage, and would not remove it.

**The onion.** B is a forwarder, and is restored as above. A then sends it an add with a valid onion for C.

1. B has never seen that onion.
2. B's lost period has forwarded it, and has paid C.

B's disk and A's messages are equal. An intact C has the onion's tag and refuses it in 2, so B loses nothing more. If C has lost its disk too, or cheats, its messages are equal
as well. Forwarding is right in 1, and pays twice in 2.

B could refuse the onions that may stem from its lost period, or change its onion key. Neither was built, because on paper neither saves B anything. B pays the second forward only if
the second incoming HTLC is paid or owed. With a replay it pays twice and receives once, and with a refusal it pays once and receives nothing. The loss is the undone payment in both
cases. A refusal would only spare A the second payment. That matters to an honest A whose own rollback is hidden, since a stale node erases its undelivered onions.

**What this does not prove.** A model reviewer found that the argument on the balance holds only for payments within one heartbeat interval or a ledger outage,
and that on the onion only for B's total. Older payments could be protected by summaries of the channels in the exchange of the [disk token](K77.md), and A by a new
onion key after a loss. Neither was attempted.

**Tests.** The expected failures `payment_survives_the_loss_of_both_disks` and `cheater_cannot_undo_a_payment_to_a_lost_disk`.
