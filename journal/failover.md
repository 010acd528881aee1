# Routing around stalled and slow machines

**Problem.** A silent peer got HTLCs for 2 s, or 1 s behind a trunk, and each of them waited for its claim deadline. A machine that stalled repeatedly got them again after
every answer. Senders could not learn that: most make under one payment a second, and meet each slow node once. [The protocol](../docs/protocol.md#stalled-and-slow-peers) has the rules.

## Options

Only the chosen one was built.

| option | verdict |
| --- | --- |
| A shorter `peer_timeout_ms` | Fails a payment with one route, or a given one, that would have settled after a stall of 300 ms |
| The ledger lists the nodes without a lease | Nobody could forge it, and senders would stop trying dead nodes. But it takes 5 to 9 s, sees no shorter stall, and one region is 4,000 ids for each of 16,000 nodes |
| Senders avoid all nodes at the address of a silent one | Anyone can announce a competitor's address |
| Forwarders refuse any HTLC with a claim deadline | A sender could then reach an unavoidable slow node only without a deadline |
| **Forwarders measure, and refuse if the onion allows it** | They have the samples, and the sender knows whether it has a choice. It costs an attempt for each refusal |

The flag is not set towards the receiver, so it tells a forwarder that it is the last. A default expiry does that already. Setting it would have doubled the attempts to a busy merchant.

## Results

Simulated before and after the first version: `mission` with 600 nodes, 1,000 payments a second and 24 hosts, of which one has the fault for a minute. The simulator has no trunks.
The figures are of the payments that can avoid the host.

| fault | over 2 s, before | after | p99, before | after | retried, after |
| --- | ---: | ---: | ---: | ---: | ---: |
| Paused | 0.78% | 0.43% | 8 ms | 7 ms | 3.5% |
| 3 s in every 6 | 0.91% | 0.25% | 1,883 | 7 | 2.7% |
| 3 s in every 10, at 1 s ticks | 0.83% | 0.27% | 1,752 | 7 | 2.4% |
| 600 ms in every 900 | 0 | 0 | 419 | 7 | 2.7% |
| 200 ms in every 300 | 0 | 0 | 160 | 66 | 2.2% |
| `global`, 600 ms in every 900; undisturbed 414 ms | 0 | 0 | 558 | 454 | 1.0% |
| `global`, region 1 paused | 0.53% | 0.49% | 454 | 454 | 2.6% |

So one outage already met its target, narrowly, and the gain is in the stalls. A region gains little without trunks, because its stuck payments are the first ones on idle channels.
The row with 66 ms precedes the rule that a late answer counts at least for its own delay: until then the answer to a ping used up the period, and the later fulfill counted nothing.

[docs/performance.md](../docs/performance.md#a-machine-or-a-region-fails) has the runs on real processes. The first 20 of them failed a host with 2.4% of the forwards, so ten more failed the busiest, with 8%.
Two of the first did not drain within their limit and were repeated among those ten: at 1 s ticks, the last attempt to an isolated receiver waits until the default timeout of 120 s.

One run on two contended cores missed the target: 6 hosts, three of them at a lower priority, and one isolated. 99.78% settled in time, with a p99 of 2.7 s. While the cores were
overloaded, 35% of the payments were retried, and 25 failed as `node_overloaded` in the former send window. With one host of 100 nodes near its capacity, 5 and 9% were retried, and no fewer
settled than before the change. Both were single runs on a busy machine.

## Lies

A forwarder's `peer_unavailable` put 8 hop costs on the next node for 10 s, and 0.02 on the forwarder. One small channel to a hub therefore diverted all its traffic. An equal penalty on
the reporter is no answer, because that node is disposable. A report now counts by the reporter's share of the node's capacity, once in 10 s, and in full only in retries. The simulated
share of retries after a real failure stayed at 3.5%. An attacker with 6% of a hub's capacity still adds one hop cost, for each sender that it attracts.

A node that answers pings promptly and delays HTLCs is seen in its fulfills, unless it overstates its response time. The senders' own measurements then apply.

A false queue report lengthened deadlines without limit (K349). It now counts as far as the attempt has waited, and for at most 3 s.

## Slow links

A burst of 150 payments on 64 kbit/s cost 11,000 msat in registrations, since the first settles waited behind 20 s of adds. No deadline can fix that: it is chosen before the later adds exist.
The sender now derives a window from the first fulfill's delay. A window of 2 s still cost one registration, because an add and its settle both wait in it. With 1 s there is none.

Payments before a session's first round trip now assume 500 ms. On a real line of six hops with round trips of 500 ms, none of 600 payments needed a registration at either tick, where 9 had at 25 ms.
After a fast first hop, the first payment over such a line still needed one. A deadline now allows 650 ms for each later hop, which changes only routes of five or more hops.

On the same line with round trips of 40 ms, the ledger was killed or paused for 15 s, and the middle forwarder for 10 s, at both ticks. In each of the eight cases, every row that `c55bb2d` settled also settled.

## The receiver's exposure

The limit of a quarter of the capacity did not bound an outage. The payer can remove an unpaid HTLC at its deadline, which made room for more while the receiver still took its silent
ledger connection for open. A simulated 20 s cost 2.2 times the limit. Such a removal now stops all deadlines until the next heartbeat.

Registering earlier was not built. At 1 s ticks it would raise the tolerated outage from about 3 s to 5.5 s, and make every stall of 2 s a storm of registrations.

## Checks

"Timely resolution" excused any removal of an HTLC with a deadline. It now excuses one only from the deadline until the payee's own wait for its next hop has ended, or within the 2 s in which
an add may wait for a session. The campaign catches the planted bug `missed-deadline-not-reported` within 100 seeds.

The storage test had skipped its first round because a WAL file grew by one step of a quarter in the second. It now compares the written bytes from the first round on, and requires constant file lengths after it.

A shifted schedule showed that a backoff cleared a payment's failed channels, so its last attempts all took the same dead route beside a healthy one. They are now cleared only when no route is left.

## What remains

- Payments that are already on their way still take 8 s at 1 s ticks. A deadline for 5 s would leave about 1 s for the settle, so the goal is not free.
- Without trunks, the first HTLC on each idle channel to a silent node is stuck, until the keepalive finds it after 30 s.
- Senders try a dead node again after 10 s, which costs 1 to 4% of the payments a refusal.
- Forwarders have no budget for these refusals. A payment takes at most three.
- Parallel channels to one peer are judged separately.
- A payment whose receiver returns after a minute can wait for its last attempt until its timeout.
