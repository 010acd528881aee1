# Prepayments

**Problem.** A jam's only certain cost was 1% of the success fee. Shutting out newcomers cost under 4% of the revenue that it denied at 25 ms ticks, and 0.2% at 1 s.
[Surge fees](surge-fees.md) made honest payers pay. Honest payments settle and jams do not, so a fee that is taken early and deducted later separates them.
[The rules](../docs/admission.md#prepayments) started from a prototype with seven. This file has where they differ, and why. Figures are simulated means
of three tuning runs, unless marked. [The results](../docs/jamming.md#results) are of five other seeds.

## Who prepays

| option | result | verdict |
| --- | --- | --- |
| Every HTLC from 10% occupancy, as in the prototype | Its `peacetime-burst` kept 94%, with 6% higher fees | Not built. A jam of the general bucket harms nobody, so it need not be dear |
| **The reserve, unless the load is routine** | The general bucket has no new code. The cheapest jam is still 10 and 80 times dearer or more | Kept |
| Also on small channels without a recent jam | Peacetime fees rise by 2.2% on 30 slots and 1.6% on 114 | Exempt below 128 HTLCs, which gives 0.0% |
| Endorsed HTLCs never | Standing costs a quarter of a tiny jam's fees, once | Not built |

## The minimum

A tiny jam has almost no fee on a channel without a base fee. The prototype published a slot fee, which would have changed the ledger's stored policy. The quote carries the
minimum instead, and the sender bounds it by the advertised fee for 20,000 sat, so a channel that advertises nothing can quote nothing. The quote does not depend on the amount, so
one serves all later payments. The forwarder accepts three quarters of it, because a second quote is never paid and the typical amount drifts.

Deducting the minimum beyond the success fee, as a negative fee, was rejected on paper: jams that settle would be free again.

## The discount

A forwarder that quotes without need keeps the first attempt's upfront fees, and half of its fee on each payment that fails later. With a plain deduction it earns more than
by forwarding. A rebate of exactly what it kept needs a link between two attempts, and so state that an attacker can fill. A fixed tenth of the prepayment needs none. The faker then earns
97.6% of its honest revenue. The price is that any sender may prepay unasked for 5% off, and take the risk of failure.

A faker that also quotes the highest minimum earned 98.2% on average, but gains where payments are small and have no other route. It could raise its base fee there as well.

Route cost counts little of an ordinary prepayment on purpose. If quotes drove senders away, holding the general bucket would take the target's revenue for 1%.

## Theft

A forwarder that refuses keeps the later hops' prepayments. The prototype therefore raised each earlier forwarder's success fee above them. That was built first, and removed.

| design, each on its own five seeds | honest fees under attack, 25 ms / 1 s | runs over 5% | who gains by cheating |
| --- | --- | --- | --- |
| With the raise | +1.8 / +4.4%, and +46 / +54% with uneven fees | 133 of 875 | A chain of free forwarders before a quoting one. A model tester doubled its income on every payment |
| **Without** | +0.3 / +0.8% | 20 of 875 | A cheap forwarder that refuses, until the sender avoids it |

The raise is a certain loss as large as the theft that it prevents. The tuning runs hid it, because credit covered their few senders and no case among them had uneven fees. The other sections' figures still include it.

The first five seeds, 5101 to 5105, also showed that one large payment in peacetime was quoted, for 7% higher fees. Other HTLCs must now hold a quarter of the liquidity.
Both changes came after those seeds, so the results are of five new ones.

## Long HTLCs

A given route has no claim deadline, so at 1 s ticks every such payment is long. The prototype had short expiries and missed that. A prepaid attempt therefore takes a deadline.

| step | result |
| --- | --- |
| Half of the slots for long HTLCs | Without it, long swaps lose 60 points in `renewed-jam`, and victims 7.5 in `forged-prices-1x` |
| No protected share | Long swaps fall to 0 in `sybils` and `forged-prices-1x` |
| A fifth, by rank | A funded attacker takes it: `forged-prices-1x` leaves victims 92, newcomers 8 and swaps 56 |
| **A tenth** | 100, 94 and 73. Without prepayments it is 86, 8 and 51 |
| Counting every long HTLC in the reserve against that share | Strangers filled it from the open part, and swaps fell to 27 in `renewed-jam-1x`. Only low ranks count now: 98 |
| No exemption for large HTLCs | Two of 9,627 victims of the simulated mission failed after prepaying, because their claim window left no room for a deadline |

## Credit

| step | result |
| --- | --- |
| None | Honest fees rise by 5 to 6% in most jams. A cheap forwarder before the target must be paid more than it could steal |
| The prototype's table, updated at each fulfill | Not built: it costs a look-up on the uncongested path. Reputation already counts the payments, so only debts are new |
| A lock that grows with the hold, also for slots | Given routes got no credit at 1 s ticks, and fees rose by 3.1%, at most 6.7%. With a flat lock, 0.1% |
| Strangers may use their pair's credit | A jam behind honest neighbours cost 7.8 times the old one on one topology. Without them, 10.4 |
| **Also a credit of the channel, for endorsed HTLCs** | See below |

**The worst wrong guess.** The suite's 60 senders each meet one quote and remember it, and no case measures latency. On 24 machines with 20,000 real nodes, only 57% of the victims'
first attempts settled under attack, and 88% in the baseline. Thousands of small senders each met the quote once, and their pairs had no credit. A lock that
honest load can take, and that only slow failures spend, needs no history. In the simulator, first attempts went from 67 to 97.4% for `global` at 2,000 nodes, and from 84 to 98.8% for
`mission` at 500, and the attackers paid the same. The baseline's loss did not reproduce. We suspect the rank limit of a routine HTLC, which prepayments now ignore.

## Sinks

The prototype stopped all payments to a slow receiver. A given route must be attempted, and an honest shop can be slow, so only prepayments stop, and one passes every 10 s.
Attackers' nodes in a scenario run without `headroom`, and so keep paying.

## What remains

- [K352](K352.md): a prepayment is lost when a later hop quotes or refuses. That is the whole excess of honest fees. Waiving it at high prices would let an endorsed liquidity jam go on for 1%.
- The cheapest jam is the first: 403 long HTLCs in the risen general bucket, and about 45 short ones. Denying long HTLCs that rise would make honest bursts on given routes prepay.
- An endorsed attacker behind honest neighbours can overdraw their pairs with one wave. Their customers then meet quotes until 3% of their fees have repaid that. Not measured.
- [Withheld settles](withheld-settles.md) and [funded jams](funded-jams.md), sinks included, have their own files. The latter corrects the cheapest jam.
- A sender forgets its quotes at a restart. A payment on a given route then ends at a pending quote.
