# K317: a stale close with an absent payee pays only one hop

**Found by** a model tester's random scenarios, on real processes. Two of the failing seeds also fail at `5fd7b07`.

**Symptom.** A forwarder started with an empty disk, and force-closed while its payee missed the dispute window. It was paid for a forward and kept the amount, and the invoice stayed `accepted`.

**Cause.** The payout detached the HTLC, so the payee had only the tag of the add. The forwarder paid only for the tag of a detachment, since that of an add does not show that the HTLC is unpaid.

**Fix.** The tag of the add suffices if the HTLC is later than the paid proof, and pending in the evidence of the payee's `RefundRequest`. A hostile payee could also get a refund with a later proof that settles
the HTLC. The closer therefore stores the first evidence with such HTLCs as its closed channel, and answers no request with another proof. That also keeps an owed HTLC from being collected both ways.

**Tests.** `stale_closer_passes_a_settle_on_to_its_absent_payee` and `absent_payee_cannot_collect_an_htlc_with_two_proofs` in the simulator. Both fail without the fix, since nothing is paid.

**Cost.** One WAL entry with the channel's proofs, in the existing format. A closer that loses its disk again forgets the evidence, and a cheating payee can then show its other proof, as in K32.

The script that showed it on real processes passed with the fix, before the simulator's test replaced it.
