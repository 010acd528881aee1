# K45: a lost disk loses the records since the last backup

**Found by** a model reviewer, in the documents of 0.3.0. It is open.

**Symptom.** Without a standby, a restored node lacks the invoices, payments, idempotency keys and forwards of its lost period.

**Why it has no fix.** Assume that a request is answered once it is on the node's own disk.

1. The node is backed up, loses its disk, and is restored.
2. The node is backed up, answers a request that creates an invoice with a random description, loses its disk, and is restored.

No message has left the node apart from the answer. The backup, the peers and the ledger are equal, so the restored node lists the same invoices in both histories. It must
omit that invoice in 2, or invent it in 1. A payment that fails without an attempt gives the same for payments and keys.

The only way out is to drop the assumption, and to store each record on another machine before the answer. That is what [a standby](../docs/standby.md) does. Peers or the ledger
could play that part, but they would have to store every node's history, and no request could be answered without them. Forwards and paid attempts do cross a channel,
but its peer keeps only the newest proof and a bounded list of settles.

**Test.** The expected failure `payment_after_the_last_backup_is_listed_after_a_restore`.
