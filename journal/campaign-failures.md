# What the wider campaign found

The generator gained second processes, memory snapshots, abandoned forks, swaps and stale closes, and the checker's exceptions were
narrowed. The first 5,000 seeds passed, and the model check was clean, so a few rare failures were expected. The first large run
had one in 4,300.

Each round ran fresh seeds, diagnosed every failure from its trace, and changed the product, the checker or the list of limits.
The seed counts are approximate, because each run was ended by a timeout.

| round | seeds | failures | product faults |
| ---: | ---: | ---: | --- |
| 1 | 52,000 | 12 | A stale close booked a paid forward as failed. An orphaned swap leg was never claimed. A restored acceptance paid a cancelled invoice. An orphan settle was pruned too early |
| 2 | 43,000 | 7 | An own registration made another payer's forward owed. A rebuild dropped the decision to pay. A rejected swap leg was released early. The start after a rollback refused the node's own release. A channel's first new id was stored too late |
| 3 | 330,000 | 19 | After a memory snapshot: a forgotten fulfill, a retry of a failed payment, and a settle that was paid twice. Two ways to leave a swap leg unclaimed. A provisional `settled` was never withdrawn. A copy exited at a cooperative close |
| 4 | 460,000 | 10 | A registry answer from before its tick. A swap's outgoing leg beside an unverified incoming one. A second memory rollback. No tags in a close without its payee |
| 5 | 400,000 | 14 | `settleinvoice` refused a paid swap while the ledger was paused. A swap leg without an invoice was not woken. A surplus settle did not pay its orphan |
| 6 | 380,000 | 4 | A claim that was queued before the grant |
| 7 | 650,000 | 6 | The lost period's end did not follow a clock step |
| 8 | 1,000,000 | 9 | None was fixed. [The manual](../docs/testing.md#result) lists them. Exceptions for them would have made the range pass without making any result right |

## What this shows

- The rate fell about 25 times, and did not reach zero. Nearly every failure needs a plain lock, a memory snapshot, or a fork
  of a node's history. Four of them had intact disks and no cheater: two were the checker's, and two were a tick estimate that overtook a paused ledger.
- The aim was to remove causes instead of fixing seeds, and most of these fixes add a rule. Two causes remain. A plain lock lets one
  payment's registration decide another, and a resumed process believes that its channels are verified. Treating a forward clock step as
  a start would replace several of the new rules; it was not tried.
- Two fixes gave a hostile peer a new tool, which the campaign's cheaters do not use: unlimited restarts with two withheld releases, and
  a ledger fee for each forged orphan. An independent reading found both, and they are bounded now.
- Several failures became rows of the limits instead of fixes. [The remaining exceptions](remaining-exceptions.md) says which of them
  are defects.
- The model check has none of the rules from these rounds, and most of them have no directed test. The seeds stop reproducing
  whenever the generator changes.

## The failures of 0.3.0

These seeds replay only on `2e94297`, because the generator of swaps has changed since.

Of seeds 120,000,000 to 120,999,999, with 14.6 million faults, nine fail, and none of them is fixed. From their traces, each is
a [limit](protocol.md#limits) or a documented behaviour for which the checker has no exception.

| seed | schedule | result |
| --- | --- | --- |
| 120083511 | Both ends of a channel lose their disks | A replayed onion is forwarded and paid twice |
| 120203022 | An abandoned fork, and two payers of a plain lock | One registration settles both payments |
| 120520237 | A cheater settles an expired plain lock | A `cancelled` invoice is paid |
| 120535719, 120563864 | A restore, and `settleinvoice` of a plain lock | An invoice is paid after it was reported `cancelled` |
| 120697147 | A restored node closes with an old release, and its peer misses the dispute window | The peer loses the amount |
| 120744952 | A force-close from a lost period reaches the ledger late | One needless restart |
| 120966385 | A copy takes over, and restarts with its clock 52 s earlier | A repeated request is `failed` although the first one paid |
| 120984934 | A memory snapshot, and the retry of a plain lock | The retry pays for the first attempt's successor. Nobody loses funds |
