# Payments in parts, and parallel channels

## Problem

On [unpadded channels](../docs/scenarios.md#unpadded-channels), one route at a time delivered 99.93% of the payments but 47% of the value. A sender with eight empty
parallel channels on its route spent its attempts on them. [The protocol](../docs/protocol.md#payments-in-parts) has the rules, and
[the planner's entry](multi-part-planner.md) how a split is chosen.

## Parallel channels

| Question | Decision |
| --- | --- |
| Whose policy a substitute channel applies | Its own. With the policy of the channel that the onion names, one cheap channel would set the price of all |
| How many substitutes a forwarder tries | Three, so that a refusal costs a bounded amount of work |
| A retransmitted add after a restore | It waits for every channel to the next peer. If it waited only for the named one, the lost period's successor on another channel would be duplicated. The model has that counterexample |

## Atomicity

| Option | Verdict |
| --- | --- |
| A lock for each part, as in Lightning's basic multi-part payments | Rejected. A registration or an expiry then decides each part separately, and the model pays one of two |
| One lock, which the receiver always registers | Atomic, but each split payment would cost a ledger transaction and wait for a block |
| One lock, and the sender pays when every part is fulfilled or the lock is registered | Chosen. It needs the ledger only if a fulfill is missing near the claim deadline |

The parts need one claim deadline, because their hops expire at different ticks and a registration must be in time for all or for none. The first version
therefore did not split where one route would have had no deadline. On the generated scenarios that was everywhere: the claim window was 12 s and the expiry 6 s. The parts
now take the expiry of their last hop there.

## The receiver

An incomplete set is not stored, so a sender that never completes one causes no write of an invoice. It holds slots for at most 1.5 s, and all sets together at most a
quarter of a channel's. A new part displaces the oldest set instead of being refused, because a refusal would let a few held sets block every honest one.

The limit on a peer's unpaid amount counts only parts whose opening is revealed. Counting held parts would let a large set block itself.

## What the model found

- An invoice whose sender lost its disk between two settles is paid in part. It stays `accepted`, and is neither `settled` nor open to a second payer.
- The counterexample for releasing a doubtful part early was hidden by the model's claims of other nodes, which the configurations with `unsent claims` omit.

## Results

Simulated, with `sablewire generate liquidity`: 200 nodes, 180 s and 140,645 payments.

| | Payments | Value | Attempts | Fees, ppm |
| --- | --- | --- | --- | --- |
| One route | 99.93% | 47.35% | 1.103 | 339 |
| Parts and parallel channels | 100.00% | 97.89% | 1.069 | 452 |

Five payments fail. Most of their value is refused with `prepayment_required`, and the rest finds no route.

[The manual](../docs/routing.md#unpadded-channels) has runs on real processes. The target was 99% of the payments and 95% of the value. At 800 payments a second, one run
reached 94.97% of the value. Three others were overloaded by other programs, and reached 89 to 90%.

Parts added 0.3% to the instructions of a simulation in which every payment takes one route (`peacetime` with 50 nodes and 2,000 payments, under `cachegrind`).

## Sets, outages and large payments

| Problem | Decision |
| --- | --- |
| An invoice had one incomplete set, so its holder blocked other payers with parts of 1 msat | One set for each lock. A full channel displaces the smallest set for the invoice of the oldest. Displacing the smallest of all would let a single part evict an honest set |
| A receiver without the ledger refused every part, although one route without a deadline settles | The onion says when the deadline is the expiry. The HTLC's own expiry cannot show that, because the last forwarder can shorten it |
| A slow peer refused two parts together, and the second counted as a forwarder that ignores the flag | Parts that left before the first report do not count |

The first result for the value was one lucky seed. Six simulated seeds delivered 93.6 to 99.5%. Traces of the largest payments had four causes:

- Each refused part excluded its channel, and 64 exclusions ended the payment.
- Small replacements split again until all 16 parts were taken, and a quarter of the amount then needed one route.
- A channel that the payment's own parts had congested was excluded for good, and each lost prepayment of a part counted as a whole attempt.
- 48 parts for each attempt were too few.

The four fixes were only measured together. They took the seeds 23, 24 and 26 from 94.9, 95.0 and 98.0% to 100, 98.8 and 99.1%. [The manual](../docs/routing.md#unpadded-channels) has fresh seeds.
Over twelve seeds the admission policy cost 0.11 points of the value on average, and 0.6 and 1.0 in two of them. Three more real runs, two commits earlier, delivered 99.4 to 100%, and one before those 96.9%.

## Open

- A payment gives up when its bounds admit no plan, although they are seconds old. Waiting for them to go stale was not tried. The remaining failures of large payments were not traced.
- An invoice cannot refuse parts, and has no hints about the receiver's inbound balance.
- [Its tests](part-tests.md) list further gaps.
- A sender that loses its disk between two settles does not pay the remaining parts. [The limits](../docs/protocol.md#limits) state it.
- The model has two parts, one set and no replacement of a part. The campaign has replacements.
- When both ends of a channel lose their disks, the campaign's checker excuses a partly paid set. Two of 30,000 seeds needed that, and were not traced.
