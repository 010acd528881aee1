# Model check

**Problem.** The channel protocol was reasoned on paper, and seeded simulation samples only some interleavings.

**Real code or a model.** The switch holds timers, a random generator and counters, so equal situations are never equal
states. The model restates its rules under the same function names, and calls the real payout function. Timers became
actions that are always enabled, and the network became the set of messages ever sent, which covers every delay and
reconnection without queues.

## What it found

No counterexample to the design's own rules. All findings concern reports on a closing channel:

| finding | outcome |
| --- | --- |
| The sender reported success at a fulfill that was too late to register | Fixed in the switch. The simulator found it too |
| A force-close dropped a decided settle that was still waiting to share a proof | Fixed in the switch. The simulator found it too |
| A receiver that missed its registration cancelled the invoice, and the payer's last proof then paid it | Fixed by reconciling with the payout. The simulator found it too |
| A release that the sender never received voids an HTLC that it reported as settled | Open. The sender keeps its funds. An exact report needs the ledger to publish submitted releases, and would wait up to a dispute window |

The first two came from reading the switch in order to model it; removing their fixes from the model reproduces them in 5 steps.

## Mistakes in the model

- A cheating payer's empty message set was delivered as a proof, which reset the channel and produced a false violation.
- Two reachability properties looked only at the receiver, so they could not hold with the cheater there.
- "A cheater pays an unwilling receiver only by registering in time" was wrong: a settle passed down by honest nodes does it too.
  The exception now depends on whether the receiver ever revealed the preimage.

## Cost

Unoptimized, the first version explored about 13,000 states per CPU second. Hashing a state in one call instead of one per field
raised that to about 25,000, and the full check takes 2 CPU minutes. Resetting fields that nothing reads any more merges states;
its gain was not measured alone.
