# `global` on 24 machines in five regions

**Question for a cluster.** The simulator carries the whole scenario with a p50 of 154 ms, a p99 of 454 ms and no slot at its limit, and one machine starts 20,000 nodes. Do 24 machines of
8 cores carry it over real delays, and does it outlast the loss of a region? No smaller cluster has the cores: 260,000 hops a second at 520 µs need 136.

## The first run never became ready

The leader lost its quorum within 10 s of the first nodes, twice more in the next 40 s, and the others did not hear one replica again. The cores were mostly idle. The replicas' machines had
sent 12 to 22 million TCP segments in three minutes, of which 1 to 6 million were retransmissions. A machine without a replica in a far region had sent 4 to 6 million, and repeated at most 0.2 million.
Their network runs in user space, and was saturated. We infer two sources from the logs and the code, and did not capture packets.

| source | size |
| --- | --- |
| After one slow second, every node passed its relay and dialled all three replicas, with a new SYN every 400 ms | 60,000 connections, for 19,664 sockets on each replica |
| A lost trunk ends its streams, and each of them redials at once and then every 400 ms | About 13,000 channel ends on each machine |

Both send at a rate that no answer slows, so the overload outlasts its cause. One machine had not shown it, since loopback has no such limit, and this kernel has no `netem`.

| option for the fallback | verdict |
| --- | --- |
| A longer wait for everybody | Tried before, see [relays.md](relays.md). It delays the storm, and does not bound it |
| The relay says that the ledger is slow | It is untrusted, so the wait still needs a bound, at which all nodes go together |
| Periodic turns, of which the graph's size sets the period | Chosen at first. About 1,000 nodes try at once, and a smaller network behaves as before. The price is up to 120 s without a session behind a hostile or paused relay, except for claims |

For the peers, a budget of dials in the host daemon would not depend on the network's size, and would be the better design. We spread the redials by that size, which needed no new request.
The launcher also starts 64 nodes at a time, the replicas moved off the hubs' machines, and their election timeout rose from 750 to 1,500 ms. None of these was measured apart.

## Where the time goes

[docs/scaling.md](../docs/scaling.md) has the results of the run at `01b7dfcd`. Its limit by cryptography alone is 647,106 payments a second: 192 cores, 60 µs for each hop and 4.94 hops for each payment.

| stage | half; 90%; all hosts done, s | computing | kernel | disk | stolen | idle |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| launch | 74.0; 80.9; 85.9 | 5% | 11% | 1% | 3% | 80% |
| warm-up, 8 s | 8.9; 9.3; 9.8 | 30% | 27% | 4% | 7% | 32% |
| baseline, 10 s | 11.4; 12.0; 12.3 | 33% | 29% | 5% | 7% | 26% |
| attack, 52 s | 53.2; 57.2; 64.6 | 40% | 30% | 4% | 4% | 22% |
| recovery, 5 s | 5.8; 8.7; 20.8 | 37% | 30% | 5% | 4% | 25% |
| drain | 4.9; 7.0; 20.1 | 5% | 10% | 2% | 3% | 81% |

About 50 s of the launch precede the first daemon. The launchers then read the rows, and wait for the slowest machine's generator.

| ms | sender's queue | earlier attempts | computing | disk | network | waiting for a write | waiting for a node | response | total |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| typical payment | 5 | 3 | 10 | 25 | 207 | 30 | 60 | 1 | 342 |
| slowest 1% | 4,695 | 116 | 479 | 24 | 403 | 33 | 995 | 1,089 | 7,834 |

The last hosts were last because of one sender each. The worst, with 1,260 payments a second, had 21,375 of the 25,867 slowest rows. Its driver ran 56% of the time and awaited a core for 35%, on one of the four machines
of region 1, each with about 1,065 nodes. The hot sender itself had none of them. At `198c2962` it was the whole tail: its driver searched routes, ran 83% of the time at 4,650 payments a second, and queued them for 3 s.

Victims needed a second attempt in 43% of their payments under attack. At 8,000 nodes, before forwarders quoted prepayments, that was 1.6%.

## A region is cut off

At 250 nodes, in five network namespaces with the delay matrix, we took the leader's host off the bridge for 15 s. No payment between the others failed, and their p99 was 803 ms. 7 of 2,000 took over 10 s:
the election, the ticks' wait of 5 s for the missing nodes, and the claim deadline add up.

At 20,000 nodes and 35,000 payments a second, with a scheduled `isolate` of the leader's region, the others collapsed. A new leader served within 5 s, but 81,116 relayed sessions then ended at their response timeout, and each
subscribed again. 29,079 direct sessions won against a relay that was honest, which is all that the turns allow. A scheduled isolation also sends that replica's links through the launchers, which a real partition does not.

## The turns, with 100,000 synthetic clients

`benchmark ledger` with the options of [docs/relays.md](../docs/relays.md#measurements), three runs each on an idle EPYC without IFMA. Its idle clients did not know the network's size at
first, which gave the middle row by accident.

| version | all served after, s | p50 of the claims, ms | disconnections | direct sessions at the end |
| --- | --- | --- | --- | --- |
| Before the turns | 24.0, 14.2, 14.4 | 18,673, 185, 182 | 150,643, 29,524, 32,129 | 19,359, 332, 158 |
| Only the 1,000 clients with claims have turns and the longer timeout | 14.1, 14.2, 11.3 | 1,888, 1,656, 6,615 | 78,753, 83,913, 101,930 | 13,290, 15,480, 15,005 |
| All clients have them | 14.6, 11.0, 11.6 | 187, 151, 157 | 15,623, 8,822, 11,494 | 72, 0, 40 |

The last row ran on another machine than the first two. Why the middle row's storm was worse than two runs of the first is not known: the two builds differ in much else, such as the sessions' cipher.
The return after the leader's death took 10.0 s before the turns, and was not measured again.

## A bound that does not depend on the size

The 120 s outlasted a heartbeat, which is recent for 25 s at ticks of 25 ms. A paused relay therefore took its nodes out of service, which it cannot in a small network.

| option | verdict |
| --- | --- |
| The relay shows a signed "busy" from the ledger | A ledger that is down or cut off signs nothing, and that was the first storm |
| A ping tells a paused relay from a slow ledger | A hostile relay answers it |
| Peers tell a node that the ledger misses it | They can be behind the same relay |
| **A turn 8 to 16 s after the wait began, with paced attempts** | Chosen. A small network already allows a relay 16 s, if that reports a busy ledger |

The wait counts from the first unanswered request, across sessions, since a relay could otherwise add a silence to a report of a busy ledger.

**The first version collapsed on the cluster.** We had calculated the packets of a turn, and not the sessions that it would discard. After a real partition of the leader's region, 15,063 nodes were missing 10 s after the
election, and the network did not recover. The new leader shared its machine with 630 nodes: in 72 s its threads ran for 63 s and awaited a core for 247 s. A higher priority did not help, because the direct sockets
then took the cores in the machine's network. Five rules had turned that slowness into repeated work.

| rule | change |
| --- | --- |
| A direct session timed out after 4 s | 32 s, as through a relay |
| A direct node returned to its relay after 4 to 8 s, and passed it again | After 60 to 120 s |
| Each relay competed as 8 of thousands of direct clients, and claims retried every 100 ms | The direct clients together compete as 32, and claims back off |
| Turns had several attempts, and recurred every 16 s | One attempt, and the wait doubles when the ledger fails it |
| The sequencer accepted sessions at once, and answered their requests late. A direct attempt therefore always beat a relayed session | No handshake starts while 128 sessions await their first answers |

The reproduction is in [the relays' measurements](../docs/relays.md#measurements): 16,000 clients, and a new leader with half a core. Each cell is one run on a shared machine. The collapsed version was not run in it.

| changes | all served again, s | new sessions | direct at the end | the same after a further stop of 24 s |
| --- | ---: | ---: | ---: | --- |
| The first three | 19.0 | 24,919 | 10,721 | |
| The first four | 17.6, 17.3 | 25,306, 24,395 | 10,953, 10,194 | 47.3 s; 22,597; 10,523 |
| All | 19.2 | 16,032 | 3,668 | 38.6 s; 16,001; 5,392 |

With a ninth of a core, which is less than the heartbeats need, the first three changes did not converge in 120 s.

Whether the pause slows a leader that has enough cores is open. With 49,000 clients on a machine with a load average of about 90, a failover took 25.2 and 10.8 s with it. Without it, one took 9.1 s and left 18,091
direct sessions, and another run did not end within 70 s. The figures of 100,000 clients and of 20,000 nodes on one machine precede all five changes.

What remains: a faulty relay can delay a node for up to 64 s after an outage of the ledger, where a small network allows 16 s. A signed and dated report of the ledger's load, which relays pass on,
would spare the first turn too. And 3,000 nodes with claims still all connect directly.

## The tail under attack

The p99 of `global` was 3.5 s under attack and 0.9 s before. **The attack was not the cause.** In the run of `01b7dfcd` it began at 18 s, and the p99 of each second stayed near 1 s until 40 s and then rose steadily.
Three senders had 98% of the slowest rows, and 86% of the victims' failures were `node_overloaded` at senders. No slots were lacking: two channel ends of 320,000 reached their limit.

| simulation, in which computing takes no time | p99 in the baseline; the attack phase, ms | victims' success; at the first attempt |
| --- | --- | --- |
| 2,000 nodes, the whole scenario | 415; 474 | 100%; 98.8% |
| 20,000 nodes, only the rows of those senders and a fourth, without any jam | 414; 784 | 100%; 99.9% |

What grows with time is the senders' depletion. They pay in one direction, and by the end three of the four had emptied their smaller channels. The p50 of one rose from 110 to 654 ms, as its only channel with a balance took
all its payments. No channel had over 225 HTLCs. That stays within the target. The rest of the tail was the senders' CPU time, and we infer that depletion made their searches dearer. Nothing was changed for it here.
