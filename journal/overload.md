# Overload

The window described here was replaced; see [overload-control.md](overload-control.md).

Measured with `sablewire experiment overload`: 40 nodes on two cores, one run per design.

## Forwarders refuse

The first design had a node refuse when its input queue stayed long. It collapsed. Goodput peaked at 3,188/s and fell to
1,626/s at an offered 4,556/s, with a median latency of 5.6 s. Three hubs failed 447 HTLCs after their expiry, which violates
promise 2.

Two wrong assumptions. The backlog was in the sockets of the hubs, which the scheduler gives no more time than a leaf, and
not in the queue that the rule measured. And a refusal saves little: the hub has already verified the proof and peeled the
onion, and must still sign a release and write.

## Senders limit their payments in flight

A sender sees the delay of the whole route and can refuse for free. It now keeps a window that shrinks by a quarter every
500 ms while most payments are slow, and grows with each fast one. Together with a default expiry of at least 6 s, which was
changed at the same time:

| offered per second | goodput | median latency | p99 |
| ---: | ---: | ---: | ---: |
| 2,025 | 1,943 | 217 ms | 919 ms |
| 3,038 | 2,949 | 271 ms | 985 ms |
| 4,556 | 3,056 | 738 ms | 3,854 ms |
| 6,111 | 2,848 | 841 ms | 2,739 ms |

Every audit was clean. The cost is that 1.6% of the payments were refused at 2,025/s, where the first design settled all.

A fixed window was rejected on paper, because no one value suits a wallet and a hub. Payments with a hold or a given route do
not count, so that a receiver that announces a hold cannot shrink the window.

## The load generator

A second run, with seed 31, fell to 60% of the peak at twice the load, with a median latency of 8 s. We guessed that the window
reacted too late. That was wrong, or at least not the main cause: once the generator had [priority](batching.md) over the nodes,
the median was 0.43 s with the same window. Goodput was then 76% and 72% in two runs.

The rest was the generator's own CPU time. It needs about 110 µs for a payment, refused or not, so at 6,500 a second it takes
0.7 of the two cores, against 0.35 at the peak. With the daemons on two cores and the generator on others, three seeds gave
their highest goodput at the highest load: 4,286, 4,172 and 3,675 a second. The experiment now separates the two.

Counting a payment as slow as soon as its age passes the limit was considered and not built. A paused hub would then shrink the
windows of senders whose other payments could succeed.

## Still open

Those three runs stopped at 1.6 to 2.0 times their final peak. Thirteen later runs went on to at least twice the peak. Nine kept 90% or more, and
the others 83%, 82%, 73% and 69%, with a low median latency and a p99 of 4 to 7 s. We guessed that the windows oscillate, because they
lapse after 4 s without a reduction. Neither change for that helped, and both were reverted:

| variant | goodput at twice the peak, four seeds |
| --- | --- |
| A refusal also keeps the limit from lapsing | 96%, 78%, 65%, 43% |
| The same, and the limit grows a quarter as fast | 89%, 75%, 64%, 57% |

Two runs of the first variant also failed their audit, with a p99 of 10 and 20 s. Eight runs without it were clean, and we guessed that
the variant was the cause. It was not.

## Safety under a long backlog

Question for 8-core machines: which promise fails when the load is several times the capacity? Two cores cannot generate that load
beside the nodes.

The mission at 1,200 nodes, and at 200 nodes with 25,000 payments a second and a p99 of 79 s, had clean audits. There the backlog
was in the senders' API. With 40 nodes on two cores and 13,000 payments a second it was in the hubs, and one hub failed 12 HTLCs after
their expiry, against promise 2. Reading the driver gave three causes:

- It took one ledger event per cycle, so an expiry statement waited behind every receipt and heartbeat.
- A cycle had no bound on its duration. Each of 30 peers could have four reads of 64 KiB verified before the driver ran again.
- The load estimate counted reads, so a hub with few, full reads never refused.

The driver now takes all ready ledger events first, all peers share a budget of 256 KiB per cycle, and the estimate counts adds. The
three were measured only together: old and new at the same time on separate cores, four seeds for each rate, 18 s.

| offered per second | runs that violate promise 2, old and new | settled, old | settled, new | preimages registered, old and new |
| ---: | ---: | ---: | ---: | ---: |
| 4,000 | 0, 0 | 82 to 100% | 83 to 100% | 113, 0 |
| 8,000 | 0, 0 | 35 to 55% | 38 to 49% | 1,862, 337 |
| 13,000 | 1, 0 | 17 to 32% | 15 to 31% | 14,958, 4,519 |
| 21,000 | 3, 0 | 13 to 23% | 8 to 25% | 40,907, 7,761 |
| 30,000 | 3, 0 | 7 to 24% | 21 to 29% | 47,310, 11,177 |

Goodput did not improve, and at 21,000 a second it was lower in three of the four pairs. Shorter cycles mean smaller batches.

Nine later runs of the experiment kept 69 to 96% of their peak, and only two 90%, so we suspected the change. Six more pairs, side by
side, gave 84 to 100% before it (mean 90) and 73 to 100% after it (mean 88). The peak was lower in all six, by 1 to 15%. We accept
that for promise 2.

## Queues and long paths

The window compared each payment with one least latency per hop for all routes. In the simulator, an idle sender with one receiver behind a
round trip of 600 ms refused 225 of 360 payments, and one that paid swaps of 2 s refused 121 of 180. Both now refuse none.

| option | verdict |
| --- | --- |
| A least latency for each route | Not built. Among 5,000 nodes a route rarely repeats, and a hold still looks like a queue |
| Each node reports its own input queue | Not built. The backlog is in sockets and in the scheduler, where the first design also missed it |
| Each payer measures its own link, net of the payee's response time, and the fulfill sums the excess | Chosen. A node has few links and samples them often. It works like QUIC's `ack_delay` |

The controller is unchanged. A real queue on one route must not stop the others, so the fulfill also locates it. The first version applied the
window to all routes once three channels had queues, but one slow node, or one connection with parallel channels, is enough for that. It now
takes three hops with no common node. A path that lengthens within a session looks like a queue until its least round trip has aged, at 4 ms
a second; the minimum window of 16 for local queues covers an idle sender meanwhile.

Three pairs of debug runs on 16 nodes, old and first new version side by side on a saturated machine, say little. At three times the capacity,
goodput was 16 and 18 a second, with a median of 1.0 and 1.3 s. At eight times it was 28 and 25, and 26 and 26, but the new median was worse:
10.3 against 3.2 s, and 8.8 against 4.7 s. There, one old run and both new ones failed HTLCs after their expiry, against promise 2. That version
counted a payment without a measurement as fast, which it no longer does.

Release builds then ran `experiment overload --rate 7000 --duration-ms 7000` alternately on a shared 32-core machine, whose speed varied
between the pairs. No audit found a violation.

| | `b72a641` | `cdc0ba2` |
| --- | --- | --- |
| goodput per second | 2,438, 1,049, 1,318 | 3,512, 1,221, 1,575 |
| median latency | 597, 541, 423 ms | 353, 119, 62 ms |
| p99 | 4,445, 5,085, 4,098 ms | 1,806, 3,432, 3,192 ms |

A node can lie about its delay, and so shrink the window of a sender that routes most payments through it. It could do that before by
delaying them.
