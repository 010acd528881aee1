# Keeping payments flowing under default settings

**Problem.** Tried with the settings of `init` and slow links, the node kept exact books, but ordinary events stopped its
payments. [overload.md](overload.md) has the send window. The rest is here. Figures are from the directed tests, on 0.2.0 and
after the change; "sim" is deterministic, and "real" is one run of a debug build on a busy machine.

| event | 0.2.0 | now |
| --- | --- | --- |
| The only forwarder drains for 2 s and restarts (sim) | 61 of 100 fail | 0 |
| A close behind a hold of 35 minutes (sim) | 30 of 30 fail | 0 |
| 150 payments in a second over 64 kbit/s (sim) | The forwarder pays 161,700 msat to register | 0 |
| A payer withholds each of ten settles (sim) | The forwarder pays 11,000 and earns 10,100 | It pays no more than it earns |
| 100 fee changes in 2 s (sim) | 92 of 100 fail | 0 |
| All connections are reset every 950 ms (real) | 36 of 150 settle | 149 |

The rejected options below were judged on paper, not built.

## Hung peers

A ping before each add on an idle channel, as in Lightning, costs that payment a round trip and needs a queue of adds. We ping after
20 to 30 s of silence, from one timer for all channels. On 40,000 idle channels that is about 1,600 pings a second; 8 to 16 s would
double it. No interval closes the gap between a hang and its detection, so the sender also retries an attempt that expired at a
forwarder. It needs no new failure code for that: the hop after the one that reports `expired` is the silent one, and the sender
knows whether that is the receiver.

## Stops

A drain waited for every HTLC, although each resumes after a restart. It now waits 2 s at most. Refusing nothing would be gentler for a
quick restart, but strands adds until their expiry if the node stays down. So the node still refuses, and a sender with no other route
repeats the attempt. The same wait covers a sender that has just started. We did not extend it to `peer_unavailable` from a remote hop,
because every payment to an offline receiver would then cost eight upfront fees. A payment with a given route still has one attempt.

## Closes

Making `Shutdown` revocable would race with the signed agreement and with restored backups. The request is instead local until the
channel is empty. A busy channel is never empty, so it refuses new HTLCs for 5 s once the older ones have ended. Overlapping holds could
repeat that forever, so service ends 2,500 ticks after the request.

## Registrations

A forwarder never needs its own registration for safety. We considered removing it. But a fulfilled HTLC holds no slot, so an attacker at
both ends could then lock a channel's balance until the expiry for the upfront fee alone. The forwarder therefore registers whenever the
success fees cover the ledger's fee, which with the defaults takes two small forwards. The cost of a single one moves to the receiver,
which has revealed its preimage and must register anyway. A payer that delays can still use up a forwarder's success fees from its own
payments, but no more.

The timeout was 2.2 s at any tick length, so at 1 s ticks a node registered with 97% of its time left. It is now 20 ticks, within 2.2 and
20 s, which changes nothing up to 110 ms ticks. The price: behind a stalled payer, an invoice becomes `settled` after about 35 s, not 4 s.

## Outages

One number served for detaching, for force-closing and, through the dispute window, for a heartbeat's validity. The two that lose a channel
or funds are now four days. The others keep their old length in ticks. The price is that a force-close pays out after four days.

## The experiment

`sablewire experiment realistic-links`, debug build, 32 nodes, 2 cores that compilers kept saturated (load average 14 to 40). No channel
closed. The audits held, except that the second run missed promise 5 (67% kept).

| payments/s | set-up | settled, of those with a healthy route | `node_overloaded` | longest stop |
| ---: | --- | --- | ---: | ---: |
| 32 | The launcher's batching and nice values | 3,410 of 3,485 | 109 | 2.8 s |
| 32 | The same | 2,557 of 3,413 | 1,089 | 10.8 s |
| 32 | Without them | 2,963 of 3,585 | 805 | 3.4 s |
| 8 | Without them | 840 of 840 | 0 | 2.7 s |
| 8 | The same, with the final send window | 933 of 933 | 0 | 2.9 s |
| 32 | The same | 2,928 of 3,571 | 813 | 3.6 s |

We first blamed the disk, and then the nice values; neither a tmpfs nor removing them helped. At 3.1 ms per hop, 32 payments a second need
about 0.4 cores, and the kernel divided the two among many busy sessions. All failures but one in those runs were `node_overloaded`. In the last run
the median latency was 1 to 3 s while the nodes got 0.35 cores, and 0.35 s once they got 0.5.

Only that run missed the limit on ledger fees: one forwarder paid for one registration, 1,100 of 74,040 msat. A forwarder needs about 110
small forwards for a single registration to be under 1%.

## On 100 nodes

Two release runs of `realistic-links` at 400 payments a second. The first, of 150 s with 50 restarts, met every verdict. The second, of 240 s
with another seed and all 100 restarts, missed two: 12 payments without a healthy route were refused as overloaded, and 24 registrations cost
two forwarders over 1% of their income, one of them 17,600 of 39,966 msat. We first suspected the rule for registrations, which
does not bound their cost at 1%. Three other seeds were clean, and a repeat of this one made 528 registrations, mostly at receivers.

On this seed the node with links of 64 kbit/s also sends 15 payments a second. Most were fast, so its window stayed open while some took up to
115 s. We inferred one link's queue from those latencies. Each late acknowledgement restarted the peer's timeout, and the settles waited in the same queue. A link now gets no add while its oldest
unacknowledged one is 4 s old. The refusals were that node's too. A full window for one queued hop now excludes that hop, and refuses only if no other route exists.

With both changes that seed had no refusal and 95 registrations, and 3 forwarders paid over 1% in place of 11. The p99 of the payments without a
healthy route was still 130 s, so the longest latencies were probably expiries at the hung node, and a second cause of registrations remains.
