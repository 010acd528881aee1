# Attacks on vouchers, withheld settles, sets of parts and sessions across splices

A model tester that wrote none of these rules read them, and attacked them in the simulator and on real processes. Each fix has a test that failed before it.

## Fixed

| finding | fix |
| --- | --- |
| The payer of a plain lock that had failed promptly settled it all the same, and redeemed its voucher too. One prepayment paid for two forwards, and the first cost the forwarder a late settle of 1,000 msat | No voucher for a forwarded plain lock. Revoking it at the settle would be too late, because the payer can redeem it first |
| A restart of 1.5 s, of the forwarder or the receiver, failed a payment with `prepayment_required` while its voucher covered the quote. Each retry had counted as a lost prepayment | Only an attempt that pays something counts |
| A forwarder that had just raised its fees fivefold issued no voucher for a prepayment under its previous policy. The sender deducted it, and was refused | Every previous policy counts |
| A node acknowledged a deposit, and resumed from a memory snapshot without the ledger. The session started with unequal splice counts, and the retransmitted proof closed the channel as a violation. The model had that node refuse the proof, and the code did not | It disconnects until it has seen the deposit |
| A receiver that waits to reveal refuses every deadline from that peer, also one that is the expiry. The sender repeated its parts 8 times in 20 ms and failed, where `max_parts = 1` settled | One route after the second refusal, and a wait after the third. Exempting such parts would let a payer keep a reveal waiting |

## Open

- **K352.** Of all failure codes, only the two for an expiry make a sender prepay a forwarder again. One without a competitor reports two at once, and earns 2,189 msat instead of 1,111.
  Distrusting an early report only makes it wait. Never prepaying it twice would fail payments to a receiver that was silent once.
- **K352.** The route search ignores vouchers. On real processes, 66 of 167 payments with a fee limit of at most 1,150 msat, for a fee of 1,111, lost a prepayment in a restart and could not retry.
- **K352.** A forwarder that loses its disk refuses the retry's deduction, and the payment fails. Dropping the voucher then would pay a cheater twice.
- **K363.** Two overdue forwards pay for their registration, but one does not. 25 withheld settles, 4 s apart and with short deadlines, locked a whole balance of 20,000 sat for 250 msat, at default fees.
  416 locked 333,000 sat for 7,410 msat. The forwarder could register at a loss of at most 90 msat once several have lapsed; that was not tried. [A later change](withheld-settles.md) quotes the whole transaction instead.

## Tried without a finding

| subject | method | result |
| --- | --- | --- |
| Vouchers under faults | Simulated: kills, power losses, pauses and isolations of each node, and lost disks of the forwarders, for 50 and 1,500 ms, at 30 moments | No violation of the checker |
| Fee limits and books | 3 real processes, 336 payments with 6 fee limits over a congested channel, and kills of the forwarder and the receiver | No payment exceeded its limit. Fees paid, fees earned, balances and the forwarder's last movement agree to the msat |
| The audit | 50 real nodes with a general limit of 1% of the slots, 16,300 payments, 12 faults | All seven promises held |
| Unequal splice counts | 12,000 simulated schedules of splices of whole balances, payments, ledger partitions and reconnections: plain, with crashes, with restores, with closes. 5,549 had updates in such a session | No violation, and no channel stayed inactive |
| One set for each lock | 3,000 simulated races of two payers in parts, with pauses, crashes, restores and a receiver without the ledger | No invoice was paid twice or in part |
| The flow planner | 12,000 random graphs of 5 to 39 nodes, of which 1,446 split: with reused buffers, with fresh ones, and without pruning or the size test | Equal plans |
| A rebalance's key | Real processes: an empty disk, a backup, and a restart after each. The first request had found no route | Each repeat was refused |

## Only read

- A voucher is a bearer's secret of 24 bits, and its table has 4,096 entries. A guess hits with a chance of at most 1 in 4,096, and costs an upfront fee.
- A voucher lengthens what one prepayment buys by at most 1 s, from 8 s to 9 s for a short HTLC. A jammer that also makes real payments recovers one prompt failure with each.
- A restored backup takes its vouchers again. That costs the forwarder at most their amounts, and never a part of the forwarded amount.
- A payer can set `DEADLINE_IS_EXPIRY` on a short deadline. That gains it no more than a short expiry on one route does.
- A `key_created_at_ms` from a clock that is ahead by more than the outage passes the check of a rebalance's key.
- The promise check allows a voucher after any failed forward of that amount at that hub, so only the simulator's checker would notice one that is redeemed twice.
