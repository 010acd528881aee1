# Every paid claim enters the next block

## The fault

The mempool tested a claim against the applied registry only. All copies of one new claim therefore took space in a block, and
only the first paid. Measured at `c55bb2d0`:

| attack | result | attacker's fees |
| --- | --- | --- |
| 1,227 funded identities, default parameters, one lock for each block | An honest claim is 3 ticks late | 3,300 msat |
| 26,000 identities, which is nearly a full mempool | 63 ticks late | 70,400 msat |
| Simulator, default node settings, `block_capacity` 16 and 420 identities. The forwarder withholds its settle | The sender's payment settles, and the receiver's lock expires unregistered | 140 fees |

So a forwarder could keep a payment. With default parameters a receiver registers 80 to 100 ticks before its expiry at 1 s ticks,
and 32 to 76 ticks before it at 50 ms ticks, which the second row can exceed. Beyond 26,214 identities the honest claim is the one
that the mempool evicts (read, not run). Our first simulated attack failed, because random link delays mixed the groups, and a
copy of a registered claim was already dropped without taking space.

## Options

All but the last were rejected by reasoning.

| option | problem |
| --- | --- |
| Date a claim by its arrival | Nodes act on "unregistered at tick t" |
| Drop duplicates when the block is selected | They still fill the mempool, which then evicts an honest batch of 128 claims before any single duplicate |
| Drop a claim whose lock is queued | The forwarder knows the opening. It queues that claim first, from an account that will be empty by then |
| Charge for duplicates | Every honest hop of a stalled route would pay |
| No limit at all | A fee can be a debt, up to the capacity of a channel in which the author has nothing. The registry would grow at the speed of the network |
| Decide at the arrival | Chosen |

Registrations come first in a block, and accounts change only in blocks that have a tick. So the ledger knows at a claim's arrival
whether it will be paid, and a duplicate can rely on it. A transaction with some duplicates enters the block without them.

A queued claim is never evicted, since duplicates rely on it. Beyond the block's limit, an author is therefore admitted while it has
at most `limit / (authors + 1)` claims. In the worst order, N paying authors then get about `limit × ln N` claims into a block, or 128 each.

## After an outage

A claim that the old leader had queued is lost, and its node submits it again once it has a heartbeat. The first tick waited 300 ms, and longer
only for handshakes in progress, which missed any node that was still backing off. It now waits for each node with a grant and an unclosed
channel. A network with one dead node always waits the full 5 s. Storing who was connected would shorten that, at the cost of a write for each connection.
