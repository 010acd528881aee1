# The simulator and what it found

## Design choices

**A checker with its own books.** Comparing a node's totals with its balances would only show that the switch agrees with
itself. The checker rebuilds every direction from the updates that become durable, and links an incoming HTLC to its
outgoing one by peeling the onion. Linking by payment hash fails on retries and looped routes.

**Cheaters wrap the real switch.** A scripted peer would need most of a second implementation before it could reach an
interesting state. An interceptor forges from the real state. The price is that the cheater's switch must drain too, so
it is restarted or closes its channels afterwards, and that a cheat can silently do nothing. One test therefore requires a
visible effect of each cheat.

**Bursts.** Payments come in bursts, and faults start near them, because a payment is in transit for only milliseconds.

**Planted bugs are source patches.** A cargo feature would be unified into the binary under `cargo test --workspace`, and
either a feature or a `cfg` leaves deliberate bugs in the code that handles money. Patches can go stale; the script then
stops and names the patch.

**Cost.** On a loaded 2-core VM, a schedule took 3.4 to 4.0 ms of CPU in release. A 50-node `mission` took 4.4 s of user
time for 73,491 hops under `perf`. The simulator's own functions were 5% of the samples and BLAKE3 over 25%, so the event
loop was not optimized further.

## Bugs in the switch

The first 3,000 schedules had no violation under crashes and outages alone. Every bug involved a close or a lost disk.

| symptom | cause | fix |
| --- | --- | --- |
| A node had more funds than it reported, in 64 of 3,000 schedules | The peer's final proof held upfront fees that never arrived | Reconcile the payout with an expected payout |
| An invoice was `cancelled` but paid, 2 of 3,000 | The settle reached only the ledger, and the HTLC had been dropped at its expiry | Keep lapsed HTLCs until the payout |
| A payment was `settled` but unpaid, 1 of 3,000 | A fulfill on a closing channel settled it before the registration, which then missed the expiry | Wait for the registration. Sign decided settles into the final proof |
| An incoming HTLC was released although its successor was paid, 1 of 3,000 | After a stale disk, on a route through the node twice, the first incoming HTLC was paired with the second outgoing one | Pair by hash only once every channel is confirmed |
| An honest peer reported a violation, 1 of 12,000 | The backup held undelivered updates whose HTLC ids had been reused after an earlier loss | Compare whole HTLCs at a rebuild, and detect a superseded proof of equal sequence |
| A whole amount was booked as upfront fees, 2 of 12,000 | The first reconciliation assumed that registering for the next hop succeeds | Debit the expected payout only on a timely registration |
| The same, 1 of 20,000 | A crash forgot a relayed fulfill, and the settle reached only the ledger | Keep failed forwards until the payout too |
| Found by reading: after one data loss, every later restart made failing payments `outcome_unknown` | The condition used a flag that is never cleared | Limit it to payments from before the loss |
| A proof was sent that the checker had not seen stored, 7 of 100,000 | In one batch, a `Shutdown` made the node sign a proof, and an `Ack` of `u64::MAX` removed it from the retransmission queue before it was committed. The proof was in the WAL, but the checker reads that queue | An acknowledgement, release or fulfill covers only committed proofs |
| Found by reading: the forward history missed upfront fees | Only a downstream failure logged a failed forward, and not an unpaid removal, an expiry on a closing channel or the failure of a deferred forward | Log it wherever a forward ends unpaid. The checker now sums the events |
| A restored forwarder released an HTLC whose successor it had paid, seed 37793 | The registration was late for the outgoing HTLC and timely for the incoming one. The node had settled, lost that, and then acted on the expiry statement alone | Claim the incoming HTLC. Wait until its channel is confirmed, because the lost period may hold a release instead |
| An honest peer reported an unjustified removal, seed 44349 | A registry query was pending while a rebuild assigned its HTLC id to another HTLC, which then received the statement | Compare the lock of each answer and receipt |
| An honest peer reported a proof after the close agreement, seed 102771 | A node lost its `Shutdown` and added an HTLC, while the peer relied on that `Shutdown` | A `Shutdown` counts for one connection, and precedes the `Reestablish` after an agreement |
| Success fees exceeded the forward history, 5 seeds | A restored sender paid an invoice again, found the hash registered, and settled an HTLC that the payee had refused | Log a settled event without an outgoing channel |
| An invoice was `cancelled` but paid, seed 152886 | The surplus was the sum of two HTLCs, and largest-first attribution chose a third | Search the subsets of the 10 largest for the smallest remainder |

Sending the peer's final proof from the ledger was considered instead of reconciling the surplus. It does not settle the
question either: a proof shows that an HTLC is gone, but not whether it was settled or expired. One case remains where
the total is right and its category is not: a close pays an HTLC whose add never arrived, because another payment
registered the same hash. The node books it as upfront fees, and the checker expects exactly that.
Seed 36784 failed on a variant: such a surplus also covered a failed forward, so the node booked that part as a success
fee. It now does so only if no more than plausible upfront fees remain. That is a better guess and no proof: an exact
answer needs the ledger to report the peer's final proof.

## The long tail

Seeds 0 to 199,999 passed once the code had been corrected against them, which proved little: 6 of 400,000 new seeds failed.
From then on each round of fixes was followed by 1.5 million seeds.

| round | seeds from | failures | what they were |
| ---: | ---: | ---: | --- |
| 1 | 3,000,000 | 50 | Most were caused by the fix for the first row below |
| 2 | the same | 12 | 8 in the switch, 4 in the checker |
| 3 | 5,000,000 | 1 | A channel that was usable but reported inactive |
| 4 | 7,000,000, only 800,000 | 6 | All in the checker: a replayed onion on a parallel channel (4), a deadline of a lost HTLC whose id and expiry were reused, and a stale final proof that settles more than a later one |
| 5 | 9,000,000, only 600,000 | 1 | A restored node dropped a `Shutdown` that came before its first heartbeat. The `Reestablish` now carries it |
| 6 | 10,000,000 | 1 | A restored node paid on a registration before either peer had shown its releases |
| 7 | 12,000,000, 2.1 million | 1 | A heartbeat that took 800 ms left the tick estimate 16 ticks behind, so a failure was late |
| 8 | 15,000,000, only 1.2 million | 0 | |

| symptom | cause | fix |
| --- | --- | --- |
| A forwarder paid without being paid | After one disk loss it failed an HTLC. An older backup then sent the add that it had never delivered | Send such an add with an invalid onion. Withholding it would block the channel for a silent peer of another one, and replacing it would sign one sequence twice |
| That fix caused about 35 new losses | The payee had lost its own disk after forwarding the valid onion, and failed the invalid one at once | Treat a retransmitted add with an invalid onion as unmatched |
| That fix left a channel unusable for good | The ping timer ran while the retransmission waited, so the `Ack` covered nothing and no second ping followed | No timer while it waits |
| An amount in the wrong fee total | Guessing a payout's content by subset sums | Each side lists its unacknowledged updates with its evidence. The list is not verified, and is believed only up to the surplus |
| A restored node paid a failed attempt, 3 seeds | The rebuild did not adopt the peer's release, and a retry had registered the hash | Adopt it |
| A restored node paid twice, 4 seeds | "The next lower expiry" paired an HTLC with another attempt or another pass of a loop | Pair only on the exact fee and expiry delta. Unpaired HTLCs are safe through the registry |
| Funds that no total showed, 4 seeds | A deferred forward was paid through another payment's registration | Store such settles, and book them once no channel can hide a successor |
| An honest peer was accused of retracting a release | Two forks of a disk had released different ids at one sequence | A shown release with an id that the disk lacks proves a loss |
| Found by reading: a paid payment was reported as failed | The channel was closed in the lost period, so no peer showed the loss | A close with the node's own signature shows it |

One `mass-close` run on real processes found what the checker permits in schedules with closes. A forwarder froze its channel, was
then paid upstream, and its registration missed the expiry on the congested ledger. The sender had paid and the receiver got nothing.
The forwarder now submits a further proof. The same seed then had 1,001 dispute responses and a clean audit.

[The review](checker-review.md) found four more by reading, in two combinations that no schedule has.

## Mistakes in the checker

- It took the final state of a closed channel from its two ends. A node can lose its disk after it has submitted evidence,
  so the checker now reads the evidence from the blocks.
- It called a network drained while two updates that add and remove an HTLC were still in transit.
- It flagged honest nodes that gained money when a cheater registered a leaked preimage. With a cheater present, only a
  loss is now a violation.
- It flagged a restored backup for containing an undelivered proof under a reused sequence, and a cheater for its own forgery.
- It noticed that a cheater's switch had adopted its forged proof only if that skipped a sequence. In 2 of 100,000 schedules
  the sequence was equal, so the next update was added to the wrong proof. A cheater's update is now recorded only if its
  whole header follows from the recorded proof. Every update of an honest node still must.
- It assumed that a restored backup's undelivered proof replaces the lost proof of that sequence. The lost one can still be
  in transit and reach the payee (seeds 10986, 118809, 119803). The checker now keeps both, and follows the one that the
  payee stores.
- It exempted every proof of a diverged disk until the rebuild, and none afterwards, although a `Reestablish` from the cycle
  of the rebuild shows the earlier proof (seed 192752). It now accepts exactly the proofs that it saw on that disk.

## Planted bugs

In the first run, 17 of 19 bugs were caught within the first 127 seeds. The other two, `forgotten-fulfill-ignored` and
`no-dispute-response`, appeared to be caught at seed 778, but the control showed that this seed failed without any bug,
through a mistake in the drain check. Without the control we would have reported 19 of 19.

`no-dispute-response` was a badly chosen bug: the switch submits its evidence before it reaches the mutated branch, which
matters only for a resubmission. `payout-uses-older-proof` replaced it. `forgotten-fulfill-ignored` showed a gap in the
schedules: it needs a forwarder to crash after a fulfill and nobody to register until the expiry, which independent
faults rarely produce. Schedules now include a power loss of all nodes with staggered restarts.
