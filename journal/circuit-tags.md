# Pairing orphans

## Problem

After a lost disk, an outgoing orphan was paid if an incoming HTLC with its lock, and an expiry at most one delta later, had been
paid. With two payments of one hash, the settle of the first paid for the second, whose own incoming HTLC was then released.

| option | verdict |
| --- | --- |
| Pay an orphan only if it is owed | A forwarder keeps every late settle that crosses its data loss |
| Count the settles and orphans of each lock | An incoming HTLC that expired unpaid leaves no trace, so the count is wrong |
| The upstream peer keeps the onion, and the node peels it again | 858 bytes for each listed settle |
| A MAC over both HTLCs | Each orphan must be tried against each settle of its lock, and a peer can create thousands of both |
| A keyed hash of the incoming HTLC, masked with one of the outgoing HTLC | Chosen. The same 16 bytes, and one look-up |

The two hashes have different keys. With one key, a route that crosses a node twice would let the payee combine two tags into a
third. The tags are stored with the HTLC records and not with the updates, which leaves the stored form of a channel unchanged.

## Swaps

A node that loses its disk between the two legs of a swap has paid the outgoing one, and has forgotten its preimage. Its payee
still has it, and now lists the plain locks that it was paid for.

The first version matched those preimages against incoming orphans. The model found two faults in 14 steps each: the incoming leg
is invisible while its peer is down, and a forward of an unrelated payment with the same hash was registered and charged. An own
payment now has a recognizable tag, and a stale node registers all of those at once, without matching. That is less code.
