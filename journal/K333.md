# K333: an absent payer does not repeat the settle of an unacknowledged add

**Found by** a model, with random stale closes on one simulated route, in a search for variants of [K318](K318.md).

**Symptom.** A forwarder lost its disk, paid its payee, and force-closed while its payer missed the dispute window. The payment was `settled`, but the payer kept the amount and the forwarder lost it.

**Cause.** No acknowledgement or fulfill had reached the payer, which settled by the registry's answer. The HTLC was then in neither its own proof nor the paid one. Since no acknowledged proof was missing, the payer took the closer for intact.

**Fix.** A signed settle of an HTLC beyond the paid proof shows a stale closer, if it has an attempt lock or the closer has declared its disk stale. The refund then includes it.

**Test.** `absent_payer_repeats_the_settle_of_an_unacknowledged_add` in the simulator, which fails without the fix.
