# Keysend

**Problem.** A shop could refund only against an invoice for the exact amount. The receiver's onion layer is full, and every rule for retries, deadlines, parts and restores is written for an invoice.

| option | verdict |
| --- | --- |
| A flag, and the preimage in place of the hash | Only the layer with a deadline has flags, so a sender without the ledger could not pay |
| A new layer and a receiver without an invoice | A second path through retries, late settles and recovery, and nothing for the feed to list |
| **Derive the preimage from the layer's `payment_secret`** | No change on the wire. The sender makes up an invoice, the receiver creates the same one, and the rest is unchanged |

The preimage has the secret's 127 bits. A receiver without an invoice for a hash pays two hashes to recognize a keysend.

- **The sender knows the opening.** It could register before the receiver has accepted, and so only pay. A payer that also runs the receiver always knew it, so forwarders face nothing new, and the model has no new step.
- **A retransmitted add creates no invoice.** A lost period may have failed it. The receiver asks the registry, answers `node_unavailable`, and the sender retries.
- **A random secret would pay twice** if a sender lost its key. The secret is derived from the seed, the key and the receiver.
- **It has a derivation key of its own.** It was first the `payment_secret` of a hash of the key and the receiver. Whoever guessed the key, and had the sender create an invoice for that hash, could pay the keysend first.
- **Both ends can lose it.** Seed 4044 of the campaign paid one key twice that way. One bit of the secret, which the preimage ignores, now says that the sender may be repeating it.
  A receiver with a recent loss refuses those. Refusing every keysend for a day would have been simpler, and useless to a restored customer.
- **The rule for unknown keys does not apply,** because it goes by the invoice's age, and its advice to drop the key would pay twice. The made-up invoice is dated a day back, which turns the failures of the day after a loss into unknown outcomes.
- **Anybody can create invoices.** Failed keysends can take half of the limit on open invoices, for 10 minutes each. Settled ones cost their sender at least 1,000 msat for about 300 bytes.

An invoice without an amount has the amount 0, which no earlier release creates and each refuses to pay. The campaign sends a seventh of its other payments to such invoices, and some as repeated keysends.
