# K339: a stale closer fails the incoming hop, and then pays the outgoing one

**Found by** a model tester, on real processes. It needs a dispute window shorter than the HTLC's remaining life.

**Symptom.** A forwarder lost its disk and closed without its payee. The sender reported `failed`, the invoice became `settled`, and the forwarder lost the amount.

**Cause.** The payout verified the channel although it lacked the adds of the lost period, so the incoming orphan was released at once. The payee then registered its HTLC in time, and its `RefundRequest` was paid.

**Fix.** After a payout by a node's stale evidence alone, an incoming orphan is held until its expiry.

**Test.** `stale_closer_holds_an_incoming_htlc_whose_successor_its_payout_can_omit` in the simulator, which fails without the fix.

**Cost.** The orphans of such a node fail at their expiry, as they do while a peer is away.

The model tester's script and its control pass on real processes with the fix.
