# K251: after a ledger data loss, a new late settle was ignored

**Found by** a model tester, on real processes (`services/ledger_data_loss_skips_late_settle.py`).

**Symptom.** A payment from after `--allow-data-loss` was `settled` and in the receiver's account, but its invoice was `open`.

**Cause.** The payee's position in the ledger's list was its count of booked late settles, which included the undone ones.

**Fix.** The node stores the position separately, and the channel and HTLC id of each booked late settle. A checkpoint with another
`reset_count` returns the position to 0. Lowering the position to the length of the ledger's list would not do: the list can grow again
while the payee is down, and a payer can repeat an undone late settle at another index.

Formats 1 to 3 have only the count. Their first subscription reads the whole list, and takes that many entries as booked. A late settle
that has already taken the index of an undone one by then stays unbooked.

**Tests.** `each_late_settle_is_booked_once_whatever_its_index_after_a_loss` in the simulator, and
`count_of_an_earlier_format_covers_only_the_first_list`. They were not run without the fix; the tester's script fails without it.

**Cost.** 16 bytes in each snapshot for each late settle that the node has ever received, in storage format 4.

**The remainder has no fix at the node.** A disk of formats 1 to 3 with the count 1, and a ledger list with one entry for an HTLC that the node has no record of, look the same whether the node
has booked that entry or an undone one. This argument does not cover an HTLC whose record the node still has.
