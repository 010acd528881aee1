# Liquidity management

**Problem.** Under one-way traffic a forwarder's income stopped after 99 payments with no alert, and a circular rebalance cost twice what it restored.
An automatic remedy spends money on a trigger that strangers control.

## Who pays for an action

| rule | result |
| --- | --- |
| A daily budget alone | Not built. An attacker oscillates one large payment, and the node spends the whole budget |
| Half of all income | Not built. The same attacker makes it spend half of its honest income |
| The fees of the channel's net outflow, of which an inflow cancels its proportional share | Built first, and wrong. While a deficit lasts, a small honest payment adds its whole base fee, and the payment back cancels almost nothing. In 60 s, an attacker that paid 46,128 msat made the node spend 38,000 |
| **The same, with each fee capped by its forward's share of the volume, and cancelled at that cap** | That attacker caused no spending. The worst of six paid 2.2 times what the node spent |

The cap was first relative to the drained channel alone. A shop's forwarder refills one large channel from many small ones, none of which could then pay for its own
withdrawal, so the smaller of the two channels sets it. What remains: traffic that arrives from small channels and leaves through a large one is balanced on the shop's channel, but is not
cancelled in full there. The hard bound is half of the success fees.

## Other choices

| choice | alternative | reason |
| --- | --- | --- |
| Withdraw, then deposit | Deposit from the account at once, which saves a block | A payer that refuses withdrawals would pull the whole account into its accomplice's channel |
| Automatic refills use only splices | Circular routes too | A failed attempt pays upfront fees, possibly to the attacker, and two default forwarders already cost more than two splices |
| A refill restores the balance from before the deficit | Half of the capacity | Deposits raise the capacity, so each refill would be larger than the last |
| Fees only rise | Lower them on full channels | Whoever fills a channel would get a discount, and a base fee must cover a late settle |
| The alert follows the balance after one refusal | Count refusals | Payers avoid the channel after their first failure |

Both modes are off by default, because they spend without a command. While they are off, a forward costs one more branch and stores nothing.

## What each gains

In ten minutes of `sablewire experiment one-way-traffic`, automatic refills earned 5.68 times as much as neither mode, net of their costs, and fees that
follow the balance 1.66 times. Each of six attackers paid at least 2.4 times what it made the mode spend. The [tables](../docs/liquidity.md#measurements) are of one run.

## Refills under real faults

The scenario `refills` of the promise check found no loss of funds, but two ways in which a restore stopped a forwarder's income.

| finding | fix |
| --- | --- |
| Each restore forgot the deficit of its lost period. Five took the working balance from 2 million sat to 0.2 | The rebuild's transfers count as forwards |
| A restore between a withdrawal and its deposit left the amount in the account, and the deficit could never be refilled | The withdrawal's nonce follows from the ledger's total, so the restored node can ask whether it was a refill. Depositing any lost withdrawal would undo an operator's `spliceout` |

An empty disk still forgets the working balance, and a half-done refill.
