# K331: a close with an abandoned fork costs the absent peer a payment

**Found by** the fault campaign, in seed 1010855015, where 11 msat were missing. It is simulated.

**Symptom.** A node restored a backup with proofs that it had never delivered and since replaced, and force-closed while its peer missed the dispute window. The peer lost what the other history had paid it.

**Cause.** The peer requested a refund only if the paid proof had a lower sequence than its own. The proof of a fork can have the same one, or a higher one.

**Fix.** It requests one unless the paid proof is its own or can follow from it.

**Test.** `close_with_an_abandoned_fork_costs_the_absent_peer_nothing` in the simulator, in which a whole payment is missing without the fix.
