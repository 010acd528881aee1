# Claim deadlines

**Problem.** With default settings, a payment whose forwarder was paused or cut off took 160 to 240 s, although another route existed. Its payer could
end an HTLC only at its expiry, and expiries must be long, because promise 2 lets a forwarder restart within its delta. But the registry is global, and a
timeout closes nothing, so the decision needs no delta at all. [The protocol](../docs/protocol.md#claim-deadlines) has the rules, and
[format-5.md](format-5.md) the bytes.

| option | verdict |
| --- | --- |
| Short expiries | A simulated prototype gave 13 s. Any crash of over a few seconds would break promise 2 |
| **One deadline in the lock, beside the expiries** | Recovery keeps its order of the hops, and promise 2 its wording |
| Hedged attempts | Each hedged payment needs a registration. Not built |

## Results

Real processes on a shared machine, at 1 s ticks and 40 ms each way on every link. `experiment forwarder-failure`, one run: all 451 delayed payments
settled, with medians of 7.4 to 8.2 s and a maximum of 8.9 s. 344 took a retry, and the others the receiver's registration.

One run each of a line of six hops, with payments in both directions:

| case | `c55bb2d` | with deadlines |
| --- | --- | --- |
| The ledger is killed or paused for 15 s, at 1 s and at 25 ms ticks | 2,400 of 2,400 settle. 5 retries, no registration | The same, with 29 retries |
| The middle forwarder restarts for 10 s | 246 of 250. The others reach it after the kill | 247 of 250. 27 locks are registered, in 2 transactions |
| It is paused for 10 s | 244 of 300 | 300 of 300. 26 locks, 2 transactions |
| 250 ms per round trip and link, at either tick | No registration in 1,200 | The same |
| 500 ms, 1 s ticks | None in 600 | The same |
| 500 ms, 25 ms ticks | None in 600 | 9. Probably the first payments, before the first round trip was measured |

A simulated burst of 150 payments on a link of 64 kbit/s used to need no registration, and now costs the forwarder and the receiver 11,000 msat. The first settles wait behind 20 s of
adds, which their sender could not know.

## What the model check changed

| planned rule | counterexample | rule |
| --- | --- | --- |
| A restored invoice ends as its HTLC does | The lost period has reopened it or taken a retry, while the first HTLC was still in its channel. The restored node cancels a paid invoice | It becomes `outcome_unknown`, takes no retry, and asks the registry before it refuses a retransmitted one |
| The sender pays every fulfill | After a hidden rollback it has forgotten the retry that paid, and pays the first attempt too | After a restart, a clock step or a ledger disconnection, it pays from the deadline on only what is owed |
| The `payment_id` is stored with the payment | After a hidden rollback it has forgotten a settle, and the receiver takes its retry beside that | The id comes from a secret in memory, which those three events replace |
| A retry needs only the same id | The first attempt arrives after the second, at a receiver whose clock is behind, and replaces it | It also needs a later deadline |

Recovery needed no change, because it still orders orphans by expiry. The mutant that orders them by deadline loses funds in 18 steps, which
explains the 41 failures in 3,000 schedules of a prototype with equal expiries.

## Decisions

**Blame.** The plan was to take the statement at the deadline, and then wait 400 ms for each later hop. Tick estimates differ by up to a tick, which is
more than that, and a sender next to the silent node would wait longest. So each payer pings its payee first. Only the payer of a silent node asks at the deadline.
The others delay the query itself, which needs no new state, and usually no query. Their slots stay taken for that time.

The first version sent that ping as if an update were unacknowledged. No answer could end its timeout, so every probed channel became unusable.

**A fulfill within the margin** is not relayed. A forwarder that learns of a registration fulfills after the deadline, so each earlier hop would ignore that and
sit out its wait. An ignored fulfill therefore triggers a query.

**No deadline where it could fail a payment.** A given route, a last attempt, a hold that waits for its application, and a receiver without the ledger
all settle today after a stall of two minutes. They keep the lock of format 4, unless `timeout_seconds` asks for a bound. This also keeps the old rules in use and in the
campaign. A receiver without the ledger could have waited in silence. It refuses with its own code, which costs one round trip and not 8 s.

**The default timeout** is the last hop's expiry, so that every payment that an expiry would have let settle is still retried. It runs on the node's own
clock, because a backward step of the wall clock would prolong the retries. Only an explicit timeout also counts the node's downtime. Counted from the request, it
ended during a ledger outage of 15 s at 25 ms ticks, and left no retry. It now starts at the first miss.

**The attempts must last until the timeout.** At first the sender waited only when no route was left. A restart of 10 s then failed a payment after 8.1 s if the receiver's
only hub had eight neighbors, and on a single route the eight attempts ended after 103 s, whatever the timeout. Not counting those attempts would have broken
`max_attempt_count`, so the last ones are spread over the remaining time. A `fee_limit_msat` of exactly one attempt's fees also failed, and now gives no deadline.

**Slow routes.** The deadline grows with the first channel's least round trip, and with the queueing delay that recent fulfills have reported. The age of
an unacknowledged add was rejected as a signal: a paused peer would lengthen exactly the deadlines that matter. A reported delay is unauthenticated, and one of 60 s once
stretched a `timeout_seconds` of 5 to 120 s. It now stays within an explicit timeout. Without one it can still remove the deadlines of that first channel for about 10 s.

**The claim window** first only bounded the reveal, and the claim still waited for the margin. With a window of 20 s, a disconnection shorter than that then lost the
payment to a peer that withheld its settle. So did a round trip of 2.5 s to the ledger, every time. The receiver now registers when its window starts, and the window includes
the shorter of the last two heartbeats' round trips. The last one alone would count an outage as latency.

**Registrations are still staggered by expiry,** but by 80 ms per hop, so at 1 s ticks they share a block. Only the first claim of a lock has a fee. Forwarders keep
their claims, because these make a sender that withholds its settle pay.

## Campaign failures

Seeds 7,200,000,000 to 7,200,299,999, 7,300,000,000 to 7,300,999,999 and about 800,000 from 7,400,000,000 ran during development. Seven failures are K29 or K345. These are the others:

| seed | cause | fix | test in `deadline_retries` |
| --- | --- | --- | --- |
| 7300107411 | A sender resumes from a memory snapshot, without the ledger. Its tick estimate is before the deadline, so it pays an attempt that its forgotten retry has replaced | The clock steps since the last heartbeat count as elapsed time | `resumed_sender_…` |
| 7400140523 | A receiver resumes from a memory snapshot, without the ledger. It refuses the deadline of a retransmitted add that it has registered | It asks the registry before it refuses a retransmitted add with a deadline | `resumed_receiver_…` |
| 7300075738 | No deadline is involved. A rolled-back receiver learns of a forgotten payment while another payer's HTLC is accepted, and reopens the invoice when that expires | A rebuilt channel's settle also makes an accepted invoice `outcome_unknown` | `rolled_back_receiver_…` |
| 7400022697, 7400821991 | The first version of that fix applied to any channel, and so to a route that passes its receiver twice | Only a rebuilt channel | None |
| 7300152591 | The generator ended a full disk on the other machine of the node, so the first one never started again | It frees the disk that it has filled | None |

A sender whose wall clock also returns to the snapshot can still pay a replaced attempt before it reaches the ledger. That is K25.

The final code's million is in [testing](../docs/testing.md#result). Its five failures were assigned to known issues from their traces.

## What remains

[failover.md](failover.md) has the later work on slow links, false queues and the exposure limit.

- The goal of 5 s. At 1 s ticks the margin and the sender's partial tick take 3.5 of the 8 s. By calculation, `claim_deadline_ms = 1000` would need a registration on every route that settles in over 1.2 s.
  An exact tick phase in the heartbeat would save one tick of the margin.
- A payment that its receiver has registered settles for the sender only at the deadline, two ticks after the registration.
- A sender can avoid a deadline with its own expiry, and can withhold a settle, so admission and upfront fees still count the expiry.
- A retry needs an unexpired invoice, which an accepted HTLC did not.
- A hold that waits for its application has no deadline, so a forwarder that dies before it still costs minutes.
