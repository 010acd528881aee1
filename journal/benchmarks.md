# Loading one hub

## Problem

To show that a hub forwards 50,000 HTLCs/s, the rest of a 32-core machine has to offer well over that. For 100,000/s on
24 cores, the load may cost at most 240 µs per payment.

## Options

Both were built. Each figure is one 3 s run of a debug build with optimized dependencies, on a busy 2-core machine.

| Load | Peer CPU per forward |
| --- | --- |
| Node processes, driven through their API | 700 µs |
| Threads that speak the wire protocol and store nothing | 104 µs |

Node processes came first because they need no protocol code, and the estimate for them was 220 µs in all. The roofline
showed that guess to be wrong: two onion layers built and one peeled cost 223 µs on this machine before any signature,
write or JSON, and a release build does not speed up those libraries. They also compete for the hub's disk, which LDK's
peers do not. That version is in the commit "Add the roofline and hub benchmarks, and test scenarios, the audit and
reports".

The chosen peers use the real channel state machine, transport and signatures, and omit the key exchange only for the
receiver's onion layer. The hub's work per payment is the same. Its batches are probably larger than in a real network,
because a peer replaces all resolved payments in one update; the output shows the hub's proofs and writes for that reason.

Precomputing onions would make the load almost free, at 858 bytes per payment and a fixed run length. It was not needed.

## LDK

Above the dust limit, every LDK commitment carries a signature for each pending HTLC, so many payments in flight cost it
more, not less. The default amount is below that limit, which is LDK's best case although such HTLCs cannot be claimed on
chain. On the busy 2-core machine, 10 s runs with 200 or 400 payments in flight per peer sometimes ended between two
batches and settled nothing. A run has to be long enough for ten batches, and no rate from that machine is usable.

## The start of the hub's load

Each peer began to pay as soon as its own channel was reestablished, so the hub could refuse a payment to a peer that was still
connecting. The test that expects no failed payment failed in two of two full test runs. The load now starts once every
channel is active; the test is unchanged and passed in the next two.
