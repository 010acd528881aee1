# Overload control that delays before it sheds

This replaces the send window of [overload.md](overload.md). The rules are in [the protocol](../docs/protocol.md#overload).

## Problem

Just past its capacity, the code of `22db5075` failed payments that the release had only delayed. Far past it, both lost goodput, and recovered slowly.

**Method.** Unless a line says otherwise: 40 nodes on two cores, the load generator on two others, single runs, and a machine whose other work moved the capacity
between 3,500 and 7,000 payments a second within minutes. Only large differences mean anything. The 32-core runs had a contended host too.

## The regression

`results.csv` tells a sender's own refusal from a forwarder's by its attempt count. The mission with 400 nodes at 2,400 payments a second, on four cores:

| | settled | `node_overloaded` without an attempt | after one | median time to that failure |
| --- | ---: | ---: | ---: | ---: |
| `c55bb2d` | 98.4% | 510 | 0 | 85 ms |
| `22db5075`, on a busier machine | 65.7% | 11,190 | 31 | 150 ms |

So the failures were the senders' windows, which failed every payment above their limit at once. The release has the same window. Its load generator
was [the bottleneck](lean-path.md), and so acted as a queue in front of the nodes that no window saw. With 40 nodes the forwarders came first: at the capacity
they refused 0.4 to 4% of the payments, and in the first 2 s of twice that load 43%. Each had by then cost a part of its route, and none was retried.

The launcher's subsets of cores are not needed to explain it, because they have no effect on four cores.

## What was tried, in order

Goodput is in a step of 8 to 10 s at about five times the capacity, which includes its start.

| design | result | lesson |
| --- | --- | --- |
| The excess waits for a window that each sample moves up or down | One sender's requests were 22 s late, and it then failed 12,000 payments at once | A cycle settles many payments before it starts any, so the window looked unused and ended. A node also read only 128 requests in a cycle, and so could not refuse as fast as they came |
| The same, repaired, with the newest first after an overflow | 47 and 63% of the peak. Success was 90% after 3 s | Before the first slow payment returned, senders had put several seconds of work into the network. The window then fell to 1 |
| A window of the settle rate times the target duration, and a budget of two starts for each settle | 47%, with 1.5 to 2 attempts for each settled payment | Forwarders still refused from 50 and 250 ms, below the senders' target, and those refusals were now retried |
| The same without refusals by forwarders | 4,200 to 4,600/s after the first 2 s, against 2,000 to 2,600 | Their thresholds must be above the senders' target. They are now 300 ms to 1.2 s |
| A queue of 8 s, served newest first, that takes 1.5 payments for each start | Success was 74 to 91% in the third and fourth second after the overload | The backlog of all senders kept the network congested, and the busiest ones' new payments lost to it |
| A queue that is short once it has lost a payment | 94 to 99.4% there, and 100% afterwards | Kept. Newest first is no longer needed, and would lose the oldest payments of a slight overload |

One change at a time on eight networks side by side, two seeds, on an EPYC without IFMA with a peak of about 2,100/s. The base has a budget of 32 starts, a target of
300 to 420 ms and a queue of 8 s:

| change | goodput at 4.5 to 5.3 times the peak | preimage registrations |
| --- | ---: | ---: |
| none | 85%, 67% | 6, 86 |
| a budget of 128 starts | 73%, 40% | 393, 688 |
| 1.5 starts for each settle | 85%, 69% | 7, 23 |
| a target of 200 ms; of 400 ms | 94%, 77%; 85%, 78% | 0, 13; 12, 86 |
| one lane for all receivers | 90%, 75% | 0, 0 |
| a queue of 4 s | 83%, 80% | 62, 5 |
| 128 requests in each cycle | 85%, 75% | 16, 13 |

Only the start of the overload stands out: what enters the network in its first second decides both the goodput and the registrations. The second lane doubles that
budget. It stays, because otherwise a receiver that reports a queue would delay a custodial sender's other payments.
The target of 200 ms lost 1 and 5% of the payments just above the capacity, against 0 and 1%.

## The target

A target of 300 ms that unmet demand raised to 750 ms kept the goodput, but not the recovery. With long queues every node is always runnable, so the busiest sender got too small a
share of a core to refuse its requests, and they waited in its socket. 30,000 a second for 9 s, in this order:

| target | goodput | 90th percentile of the time to a failure | success from 3 s after the load fell |
| --- | ---: | ---: | ---: |
| 300 to 750 ms | 3,800 to 4,600 | 3.5 to 7.0 s | 60.8% |
| 300 to 390 ms | 3,300 to 3,600 | 2.4 to 4.5 s | 72.0% |
| 200 to 260 ms | 4,400 to 4,700 | 2.5 to 4.3 s | 100% |
| 130 to 170 ms | 5,400 to 5,600 | 0.8 to 1.7 s | 100% |
| 300 to 750 ms again | 5,000 to 6,200 | 1.6 to 2.3 s | 99.8% |

A fixed low target is unsafe (reasoned): a host daemon's pacing alone can add 200 ms, and a sender whose delay does not fall with its rate would slow down until it had none. The target therefore follows the
delay from before the congestion, and returns to the high range if payments stay slow for 3 s. A delay between the target and 300 ms that begins during a congestion, and does not depend on the load, is covered by neither rule.

## Result

An idle 32-core EPYC without IFMA, `--profile quick`, each network on four cores and up to eight at once. Every audit was clean.

| | one host, ten seeds | four loopback hosts, ten seeds |
| --- | --- | --- |
| peak per second | 3,338 to 3,915 | 2,193 to 3,137 |
| goodput at twice the peak, in % | 93, 89, 97, 91, 100, 93, 98, 100, 86, 94, at 2.1 to 2.6 times | 100, 98, 89.8, 97, 100, 100, 90, 100, 94, 97, at 2.4 to 3.5 times |
| at five times | 53, 63, 72, 62, 68, 79, 65, 66, 72, 73, at 5.2 to 6.5 times | 63, 74, 73, 75, 68, 79, 78, 78, 70, 90, at 6.1 to 8.7 times |
| least success from 3 s after an overload | 99.63% | 99.61% |
| settled of those offered at 1.05 and 1.12 times the peak | 99.9, 99.7%; 97.4, 97.3% | not run |
| preimage registrations in a run | 0 to 147 | 0 to 169 |

Seven runs on the shared machine with IFMA kept 46 to 82% at 3.1 to 6.0 times, and four of them had only 73 to 98.9% success after it.

**The target at five times is missed.** The loss is that of a cost of about 6% of a payment for each excess request, and 80% needs under 5%. In a profile of refusals alone, parsing the request was the largest
part, and the receiver's unused invoice, the task for each pipeline line and the response followed. Next steps: one call and one task for each batch of lines, a refusal before the invoice is parsed, and a smaller first queue
when the requests exceed twice the starts.

The mission was not measured past its capacity with the final rules. With 2,600 nodes it stayed just within it, and the subsets of cores made no difference there: a p99 of 190 ms with them and 219 without, at 503 and 496 µs for each hop.
With 3,400 nodes, an earlier design and a contended host, 53 and 64% settled with the subsets and 81% without, but that run also had the least stolen time. The question stays open.

## Why these rules

| rule | reason |
| --- | --- |
| Lanes by receiver, not by hop | A hop is known only after the route search, which would then be most of a refusal's cost |
| A request to a full queue gets 503 | Goodput of 80% at five times the load leaves each excess request, its invoice included, under 5% of a payment's cost. A stored failure needs two WAL entries and an archive entry |
| The target rises with the unmet demand | Equal windows starve the busiest senders, which also wait longest for their own thread |
| A least window of 16 for local queues | Without it a path that became 600 ms longer within a session failed 91 of 360 payments in the simulator |
| No `AVOID_SLOW_PEER` in a general overload | Those refusals are retried too. The mission near its capacity needed 1.26 attempts for each payment without this rule and 1.19 with it, in single runs |
| The retry budget is the window | A refused payment keeps its entry while it backs off. It needs no state of its own |

## Credit

A message that grants credit was not built. The payer already measures how fast its peer acknowledges, and an overloaded node's grant would wait in the same queue as its acknowledgements.
A peer that ignores either meets the node's own shedding.

Simulated: a link that carries 55 payments a second, one sender that offers 150 on a given route, and another that offers 5.

| | longest payment | failures of the light sender, of 75 |
| --- | ---: | ---: |
| no credit | 7.7 s | 17 |
| an endorsed add passes if its rank is within the credit | 2.2 s | 5 |
| **it passes if its rank is within the channel's pending HTLCs** | 2.5 s | 0 |

A rank counts pending HTLCs, which are about twice the unacknowledged ones. The rule has no effect under a policy without ranks.

## Not built

| idea | why not |
| --- | --- |
| A deadline in the request, by the client's clock | It would drop requests that have waited in the socket. A node now reads up to 4,096 in a cycle, and `timeout_seconds` and the invoice's expiry are checked before the route search |
| Fulfills before adds within one peer's input | Both are in one signed sequence. The ledger's events already come first, and peers' messages before API calls |
| A window below one payment, by pacing | Thousands of senders with one payment each are limited by credit and shedding |

## Reconnection

Dials to peers, trunks, the ledger, relays and graph servers already backed off with jitter, and their listeners bound the handshakes. The attachment to a host daemon and a claim's
retry after `Busy` had fixed intervals of 100 ms. They now have jitter, and no backoff: the first is a local socket, and the second has a deadline.
