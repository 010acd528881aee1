# The load generator

It must send 30,000 rows/s open-loop through the public API, and its CPU counts towards the cost of a hop.

## Design

One HTTP request per payment would need a connection for each pending payment, and the jams hold tens of thousands.
Each node has one full-duplex pipeline instead, which carries its payments and its invoices.

| Creating invoices | Verdict (reasoned, not measured) |
| --- | --- |
| At each row's time | A durable write, a wake-up and a round trip per row, inside the measured latency |
| All before time 0 | Moves the receivers' work out of the measurement, and inflates their memory and snapshots |
| Per receiver, for a 4 s window, 1 s ahead, at most 128 | Chosen. Windows are staggered so that 5,000 receivers do not write at once |

## Never paying twice

After a broken connection the generator repeats the request under the same idempotency key. That is safe only while the
sender has the disk that holds the key. Each node therefore has a disk generation, which increases after the kill and
before the next start. The generator compares it *after* it has connected: a check before connecting could pass, and the
connection then reach the new process. On a mismatch the row is `unknown`. The receiver's generation invalidates
prefetched invoices in the same way.

## A pipeline that did not batch

The restart experiment, in a debug build on an oversubscribed 2-core machine, took 26 s for a probe while the nodes used
3% of a core. The first guess was CPU starvation alone, but group commit should have absorbed a backlog however slow each
write was. The counters showed that it had not: the sender of 483 rows had written 613 WAL records.

hyper passes a request body to its reader one chunk at a time, and each command is one chunk. On a single-threaded node
the driver ran between any two chunks, so a sender could start only about one payment per durable write. The pipeline now
collects the lines that have already arrived before it enqueues the first.

| 400 rows at one instant, 2 hops, debug build, one run each | Sender's WAL records |
| --- | --- |
| Enqueue each line at once | 375 |
| Collect the available lines first | 18 |
