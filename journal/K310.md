# K310: a restored node whose first grant was lost took itself for a clone

**Found** by a model tester, with real processes. A regression of the disk token ([K77](K77.md)).

**Symptom.** The node restarted, and its invoices since the restore became `outcome_unknown`. With a slow ledger it restarted without end.

**Cause.** A process adopts the ledger's token when it receives its grant. One that asked again without having received it lacked the token, like a clone.

**Fix.** A token's nonce contains 16 bits of its creator's incarnation. A process that has received no grant starts again only if the token is from its
own incarnation. `was_granted` alone would let a clone from before the grant share it.

**Test.** The simulator's `restored_node_keeps_its_invoices_if_its_first_grant_is_lost`.

**Cost.** The nonce has 48 random bits instead of 64.
