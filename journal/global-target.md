# The target with searches on workers and a list of absent nodes

**Questions for a cluster.** [The last runs](full-size-features.md) of `global` lost their busiest sender, and served 81% of the healthy routes during a region's failure. Both causes have been changed, and tested with at most 2,000 nodes.
Do the changes hold with 20,000? Does the mission now fit 8 machines of 8 cores? The target names 24 machines, which also form three clusters of 8.

Each column is one run on virtual machines of 8 cores, whose network is a tunnel on the same cores. Four clusters were used, and their processors differed by a factor of two.

## The target is met without a fault

| at `1a4315c6`, on Zen 5 | `global`, seed 4006 | `mission` on 8 machines, seed 3828 |
| --- | ---: | ---: |
| settled per second under attack; its limit, by cryptography alone | 48,744; 914,190 | 19,491; 249,209 |
| CPU per hop; that limit, µs | 432; 43 | 349; 42 |
| p50; p99 under attack, ms | 245; 862 | 73; 152 |
| attack phase done on half; 90%; all of the hosts, s | 53.8; 54.2; 54.9 | 52.1; 52.1; 52.1 |
| launch, the same; it includes reading the scenario | 72; 77; 81 | 13; 14; 14 |
| computing; kernel; disk; stolen; idle under attack, % | 34; 28; 2; 7; 30 | 40; 27; 2; 2; 29 |
| typical payment: computing; disk; network; waiting, ms | 6; 7; 175; 58 | 3; 5; 15; 51 |
| slowest 1%, the same | 30; 12; 421; 765 | 7; 9; 29; 129 |
| why the last were last | Two busy senders shared one machine, and another machine lost 24% of its time | Waiting for cores, evenly |
| stolen time of each machine, % | 2, 24, 26, 5, 20, 7, 3, 1, 3, 1, 1, 12, 20, 8, 8, 8, 8, 4, 1, 1, 7, 7, 1, 0 | 5, 5, 0, 1, 4, 1, 1, 1 |

Seed 4006 is the one whose busiest sender had fallen minutes behind. We infer the processor from its instruction sets and unit costs.

The mission ran six times on 8 machines, and only that run counts:

| commit; processor | seed | success; p99 under attack | CPU per hop | stolen time of each machine, % | audit |
| --- | ---: | ---: | ---: | --- | --- |
| `1a4315c6`; Zen 5 | 3820 | 99.9%; 675 ms | 362 µs | 12, 6, 8, 1, 3, 2, 1, 0 | clean |
| | 3828 | 99.9%; **152 ms** | 349 µs | 5, 5, 0, 1, 4, 1, 1, 1 | clean |
| | 3836 | 99.9%; 292 ms | 357 µs | 20, 0, 3, 1, 2, 2, 5, 2 | clean |
| `915854a9`; without IFMA | 3850 | 99.9%; 1,998 ms | 446 µs | 0, 1, 0, 0, 0, 0, 0, 0 | clean |
| | 3858 | 92.9%; 16,340 ms | 485 µs | 36, 2, 4, 1, 1, 1, 1, 0 | **99 HTLCs failed after their expiry** |
| | 3866 | 99.2%; 5,609 ms | 462 µs | 2, 6, 2, 2, 1, 1, 1, 1 | clean |

## A partition of the leader's region collapsed the network

Earlier runs had used the launcher's `isolate`, which leaves the daemons and relays connected. These cut the real network, at peak.

| commit; fault | healthy routes settled in 10 s; p99 | afterwards | stolen time of each machine, % |
| --- | ---: | --- | --- |
| `1a4315c6`; the leader's region for 60 s | 35.7%; 108 s | **No recovery**: 0.6% settled in the last phase, 117,240 HTLCs failed after their expiry, and the drain timed out | 6, 15, 1, 10, 3, 1, 1, 12, 3, 2, 47, 3, 23, 3, 8, 1, 7, 1, 2, 3, 17, 16, 11, 11 |
| `1a4315c6`; the same for 45 s | 97.7%; 8.7 s | A clean audit | 13, 39, 2, 3, 0, 1, 28, 7, 7, 35, 4, 4, 10, 6, 10, 0, 8, 4, 29, 0, 9, 3, 3, 2 |
| `915854a9`; another region for 60 s | 87.3%; 21 s | The drain timed out, with violations of promises 1, 2, 3 and 7: see below | 8, 3, 28, 8, 9, 52, 44, 17, 3, 7, 26, 13, 2, 4, 3, 2, 6, 32, 14, 2, 1, 6, 31, 2 |
| `915854a9`, without IFMA, at 30,000 a second; the leader's region for 60 s | 69.5%; 24 s | Most failures ended after 30 s. A clean audit, but 13 nodes had not drained | 61, 1, 2, 0, 25, 0, 0, 5, 0, 3, 2, 1, 0, 4, 2, 1, 3, 1, 0, 0, 3, 0, 2, 1 |

To make the collapse repeatable, we stopped all replicas for 24 s and resumed two of them. The audit was not told of that fault, and reported promise 2 each time.

| variant | cores that the new leader got | its direct sockets | success 50 s later |
| --- | ---: | ---: | ---: |
| `1a4315c6` | 0.7 to 1.6 | 8,000 to 17,000 | 20% |
| The same, with the ledger at nice −9 | 1.0 to 1.8 | 6,000 to 16,000 | 20% |
| `9aa38136`, which [keeps slow sessions](relays.md) | 0.5 to 1.3 | 7,000 to 17,000 | 60%, and rising |

The leader's threads waited for a core for up to 88% of the time, and their profile was flat. Sessions that it had accepted timed out or were replaced, which repeated their cost. At 25 ms ticks a node stops
forwarding 25 s after its last heartbeat, and then drops its peers' connections, whose handshakes add to the load. The fixes after `9aa38136` have had only the last two partitions above.

**Wrong guesses.** That the new list of absent nodes was quadratic: the profile did not show it. That dropped peers reconnected in a loop: it was about once for each channel. That a higher priority would be enough for the ledger.
The tunnel has its own scheduling group, at nice −10, and we infer that the direct sockets' packets keep it busy.

## Unpadded channels overloaded 21 machines

`global --unpadded` at `9aa38136` had the replicas on machines of their own, and Zen 4 processors. The other 21 had 2 to 14% idle time, and two had lost 33 and 48%. It settled 64% of the payments, at 705 µs for each hop.

That run and the third partition ended with the busiest sender still at work, on a machine that had lost about half of its time. In the partition's slowest 1%, a request waited 44 s before its first attempt.
While a sender's jobs are behind, it stops reading its API, and no deadline sees the time in the socket. Both audits then found balances that differ and receivers that lag their senders, in the last rows of the load.
We infer that the records were collected while payments still ran, and did not show it.

## What stands in the way

- A failover needs about one session for each node from the new leader, on a machine that the nodes and the tunnel saturate. No run has had the replicas on idle machines during a partition.
- A sender must refuse requests once its intake has been blocked for seconds.
- A machine that loses a tenth of its time sets the p99 of a network that is 70% busy. Its own senders cannot route around it.
