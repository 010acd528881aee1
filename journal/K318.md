# K318: a stale close with an absent payer pays only one hop

**Found by** a model tester's random scenarios, on real processes. Two of the failing seeds also fail at `5fd7b07`.

**Symptom.** A forwarder started with an empty disk, and force-closed while its payer missed the dispute window. It paid a forward with a plain lock and lost the amount. The sender reported `failed`, and the invoice was `settled`.

**Cause.** A payer paid an owed plain lock that the payout lacked only if its add was acknowledged, since another payment can have registered the lock. An acknowledgement causes no write, so a restart forgot it.

**Fix.** The payer also pays if the closer has declared its disk stale, or if its evidence is behind. Only the evidence of an intact closer shows that the add never arrived. Storing the acknowledgement would not cover one that was lost on its way.

**Test.** `absent_payer_pays_a_plain_lock_that_the_stale_closer_has_forwarded` in the simulator, which fails without the fix. The checker did not notice the false `failed`, because it does not value the HTLCs of such a close.

**Cost.** If the add never reached the stale closer, and another receiver has an invoice with the same hash, that registration now charges the payer. It does so in a close with the payer's evidence too ([K1](K1.md)).

The script that showed it on real processes passed with the fix, before the simulator's test replaced it.
