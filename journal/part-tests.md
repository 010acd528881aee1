# Tests of parts and parallel channels

A model tester that had not written [these changes](parts.md) read them, and tried to break them. Everything is simulated, except the run on real processes.

## Two losses of funds

Both need a forwarder whose disk has forked. A copy of its files holds a forward in an unsynced write, a power loss drops that write from the original, and the
copy is restored later. A stale node retransmitted such an undelivered add with an invalid onion. That was safe for an attempt lock: the original had either
replaced the proof on the same channel, or refused the HTLC, whose lock nobody could then open.

| what the original did | result | loss in the test |
| --- | --- | ---: |
| Forwarded the retransmitted add on a parallel channel | The peer's release of the invalid add released the incoming HTLC, while the real successor was paid | 999,929 msat |
| Refused a part, which its sender replaced under the same lock | The registration of that lock made the retransmitted add owed | 824,999,165 msat |

The tester found both by reading. 150,000 seeds, with 17,139 restores of such a write and 18,638 forwards on a parallel channel, had neither. The model of
parallel channels had excluded a backup with an undelivered add, and now has it. `forked_successors` failed for both before the fix.

| option | verdict |
| --- | --- |
| Refuse every retransmitted add after a reboot, if its peer has several channels | Rejected. It fails payments with intact disks, and does nothing for parts |
| Store the choice of a channel before the add | Rejected. It costs a write, and a rollback still forks it |
| **Drop the undelivered updates at the first rebuild, if they add a part or the peer has a parallel channel** | Chosen. The rebuild did that already after a close agreement or a withdrawal. A payout forgets such an add too |
| Drop every undelivered add | Not tried. It would remove the erased onions and probably the forwarder's loss in K30, and needs a change of the model of payments |

The incoming HTLC then waits for its deadline, and the dropped add pays no upfront fee. If the payee later restores its own copy with the dropped proof, the two
ends have different histories, as in K32. The one seed with that recovered. [The limits](../docs/protocol.md#limits) have the two cases that remain, which were only read.

## Two seeds of `3a25d39c`

Both traces show limits that `c55bb2d` documents, and use no claim deadline, part or substituted channel. They were not replayed on that release, whose generator differs.

| seed | schedule | known issue |
| --- | --- | --- |
| 3552 | A sender restores a copy with an undelivered plain lock. The original had sent that lock on a parallel first hop, and one registration charges both | K30. The new rule applies to this schedule, but not to a first hop at another peer |
| 19557 | A sender resumes from a memory snapshot before the ledger has a token of its settle, and the HTLC expires. It then boots from a backup of that period | K25 |

## Failures of the campaign

| seeds | cause |
| --- | --- |
| 24 of 8,100,000,000 to 8,100,149,999, at `04576df7` | Keysends after a data loss. None recurred after [that fix](keysend.md) |
| 8100120600 | The books counted a paid forward that its payer still owed. It was fixed separately |
| 8100045606 | The checker took any paid part for the whole payment of an invoice without an amount, so it also accepted a false `settled` there |
| 8200032388 | The checker had recorded only the refused part of an attempt whose other parts used a channel that both ends had lost |
| 8200070181 | A watchtower's proof made the ledger clamp a payout, and the closer refunded too little. It passes since [the refund counts that](splice-tests.md) |
| 8300000153 | The checker applied its exception for a stale close to the channel that the onion named, not to the substitute |
| 8300075911 | [Fixed later](failing-seeds.md#a-witness-that-vouched-too-early). After a hidden rollback of the disk, a process is killed before its first write. The witness then vouches for the stored process, and the feed of results reuses an index |
| 8300113529 | The checker did not explain an automatic withdrawal. It passes since the splices' checks were corrected |
| 8300136674 | The new rule at first dropped a proof on which a rolled-back peer's own proof depended, and then refused every session. It now keeps such a proof |
| 8400022449 | [Fixed later](failing-seeds.md#a-dropped-add-that-the-peer-had-received). A cost of the new rule. Both ends of a channel resume from memory snapshots. The payer drops a proof that its payee had received and lost, and signs that sequence again, where a retransmission had restored it. That is the limit for two lost disks (K32), which the generator does not expect there. A stale peer could say so in its `Reestablish`, and keep the retransmission |
| 17, with the new rule | A cheater's own switch, stale by its forgeries, dropped a proof. One restored payee held a dropped proof. The checker now allows both |

## What held

- 6,000 seeds of `part_sweep` settled 2,366 payments in parts. They have unpadded parallel routes, tight fee limits, `max_parts`, two payers, invoices without an amount, outages,
  force-closes and restores. No fee or part limit was exceeded, no invoice was paid in part or twice, and no forwarder lost funds. Its first 100 seeds catch a planted bug in the fee budget of replacements.
- The scenario `parts` on real processes settled 1,181 of 1,614 payments through 55 faults, and passed its checks.

## Gaps

- That run had only 4 payments over several routes. The scenario now has about 800, and checks every node's funds.
- A settled payment's `hop_count` includes its refused parts.
- Two further gaps, a blocked invoice and `deadline_refused`, [are closed](parts.md#sets-outages-and-large-payments).
- The campaign rarely combines a copied write with a part or a parallel channel. Its generator should aim that fault at them.
