# A lock for each attempt

With the payment hash as the lock, one registration made every pending HTLC of an invoice owed. A second payer, or an earlier
attempt, was then charged, and a forwarder kept the amount.

| option | verdict |
| --- | --- |
| The receiver refunds a second payment | It never receives that amount |
| Point locks, different on each hop | They also unlink the hops, but cost a curve operation on each hop and need a new primitive |
| A hash over the payment hash and a secret of the sender | Chosen. One BLAKE3 call, and the secret fits into the receiver's onion layer |

A swap needs the old behaviour, so an invoice from a given hash keeps a plain lock.

Both kinds share one 32-byte field, so proofs, releases and their signatures from format 1 stay valid. If the hash filled all
32 bytes, a swap's counterparty could offer an attempt lock as the payment hash, and open it without
revealing a SHA-256 preimage. A kind flag in each HTLC would have changed the signed encoding. The lock therefore starts with a
fixed prefix of 8 bytes, and a payment hash with that prefix is refused. The remaining 24 bytes give 192 bits against preimages.
A collision costs 2^96 and gains nothing, because either opening pays the same HTLCs.

The lock kind is signed into the invoice by its version and signature domain, so nobody can downgrade it. A receiver still accepts
a plain lock for its own invoice, which harms only a sender that chooses one.
