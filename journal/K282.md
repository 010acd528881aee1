# K282: a restored invoice was `settled`, and its HTLC expired unpaid

**Found by** the fault campaign, in seeds 700150728 and 700053357 of unreleased builds. They were not replayed: the cause below was found by reading, and gives the same symptom.

**Symptom.** A node accepted a plain lock for its invoice, and forwarded another HTLC with that lock. After a restore, `settleinvoice` fulfilled the forward. The node kept
that amount, and the invoice's own HTLC expired.

**Cause.** A rebuild adopts acknowledged adds without their onions. The command took the first orphan with the lock that no rebuilt outgoing HTLC named.

**Fix.** A payer stores the onion of a plain lock until its payee answers, and sends it before each `Reestablish`. Only an HTLC whose onion names the invoice settles it.
If no onion survives, the command fulfills every candidate and the invoice stays `outcome_unknown`. It gives 503 in place of 409 while a stale channel can hide the HTLC.

**Tests.** `restored_invoice_is_settled_by_its_own_htlc_and_not_by_a_forward`, `htlc_whose_payer_has_lost_its_onion_is_claimed_and_settles_no_invoice` and
`settle_command_is_unavailable_while_a_stale_channel_can_hide_its_htlc`, in the simulator. All fail without the fix.

**Cost.** 858 bytes for each pending plain lock, in the payer's WAL and at each reconnection. One kind of message and one of entry in format 4.
