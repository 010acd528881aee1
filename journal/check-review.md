# Review of the changed checks

A model tester that wrote none of the code compared every check with that of `c55bb2d`, planted bugs in the new features, and tested fixes that only their authors had tried.
The tests were paired by name: of 1,202, 81 had a changed body and 7 were gone.

## Changed checks

*New case* means that the exemption needs a feature that the release lacks, and changes no earlier verdict. The counts are the seeds of 0 to 29,999 whose verdict depends on it, at `c275bbb5`.

### The campaign's checker

| change | seeds | verdict |
| --- | ---: | --- |
| A node's receipts are compared with its invoices' `received_msat`, not their amounts | | **Looser, restored.** An invoice that one part settled passed 10,000 seeds, and now fails seed 4 |
| A payment in part is excused if its sender has lost data and has any unreliable channel | 2 | **Too broad, narrowed** to a part that has crossed such a channel unrecorded. In seeds 4573 and 11358 both ends had lost their disks, and the sender later paid a whole payment partly over that channel, which the checker no longer follows |
| The same after any release during a hidden rollback | | **Too broad, narrowed** to memory snapshots. It excused the partial payments of two planted bugs |
| The same, and an excess too, after any later loss of the sender's disk | 3 | **Too broad, narrowed** to a shortfall, a loss that follows a settle, and a payment that was never `settled` |
| The same beside an unreliable hop | 33 | New case, from the limits |
| A partly paid invoice may be `outcome_unknown`; its sender may book a part as surplus | 3; 0 | New case, bounded by the rows above |
| Stale or overdrawn cheaters may return to an older proof | 7; 1 | **Looser, narrowed** to proofs that the payee lacks. A first attempt required an undelivered proof, and failed seed 9100020778, whose payee had lost it |
| A restored payee may hold a proof that its payer has dropped | 0 | As strict. The payer must have stored that proof, which is the property |
| Unrecorded parts excuse `settled` | 0 | New case. Every first hop must be unreliable |
| Substituted channels | 0 | As strict. It follows the channel that was used |
| A balance from proofs that precede a withdrawal | 158 | New case. The sum is still checked |
| Timely resolution excuses a removal at the claim deadline | 125 | New case. Both planted late answers are caught |
| HTLCs are owed, and hold a slot, until their deadline | | As strict. The checker decodes it by itself |
| A watchtower's proof pays HTLCs; the drain awaits detached HTLCs and the books | | As strict |
| The generator's full disk and replayed onions; the witness vouches from the first write | | As strict. The last matches the real witness |
| A decoded message is a prefix of its bytes | | Looser by design, for appended fields |

With these changes, seeds 9,200,000,000 to 9,200,029,999 pass.

### Other checks

| change | verdict |
| --- | --- |
| `checks/promises`: durability ignores a missing invoice text | **Looser, restored** for all but lists. It then failed: `settle` and `cancel` returned no text, against the API's schema. They now do |
| Each attempt with a plain lock may have its own reservation | As strict for one attempt, and the protocol's rule for several. Fees stay exact |
| Prepayments and `topology.py` | As strict without a quote. A quote allows one exact further amount, but at any time of the run |
| Capacities and payouts with splices; the hostile relay; coverage after an error | As strict, or stricter |
| `checks/upgrade`: `--old-format` | As strict. A wrong value fails |
| `checks/known_issues` | Only links changed |
| The model's parts drop the lost period's claims | **Looser, restored.** Those rollbacks run both ways, and hold |
| The model's cheater knows only the locks on its channels; its properties for parts and retries | As strict. Each earlier configuration with a cheater has one lock |
| Audit: rows in files, and faults of hosts and regions | As strict |
| Audit: lost hosts | New case. It covers only their own records and channels |
| Audit: prepayments | **Had no test, and took its bound from the code under test.** It now has its own formula, and allows no discount outside `headroom` |
| Audit: parts and splices | **Extended**, as below |
| The stale-period recorder | As strict. It omits only an empty period, and the schedule still bounds each |
| The launcher's ledger proxy drops abandoned connections | Milder, but what a partition does. No check changed |
| K342's, K344's and K345's tests | The same assertions, without `should_panic` |
| K346's test compares peaks after 5 s, not final counts | As strict: the peaks are 0 and 1, for a bound of twice the second |
| Three `payment_flow` tests count 503s | As strict. The bounds are the same, the message is asserted, and a refusal towards the fast peer panics |
| Three routing tests | As strict. Two set a fee that prevents a substitution. The third is new, and went from 4 attempts to 2 |
| Two `channel_upkeep` tests, and one of a nearly expired attempt | As strict. Each keeps its case without deadlines |
| `storage_levels_off` counts written bytes | As strict. It also bounds the file's length |
| `results` counts no files of movements | As strict for results |
| Tests of withheld settles turn prepayments off; the checker counts a voucher | As strict. Their flood needs that setting, and new tests cover the default. A voucher counts once, at the node that released its HTLC |
| Two tests of the send window and one of the graph's download limit are gone | Their mechanisms are. See the table of promises |
| The other changed and removed tests | Renamed, adapted to an interface, or stricter |

## The audit

Fee sums miss a forwarder that charges nothing, so `results.csv` now has each settled row's parts and forwards, and nodes must have settled exactly those. That costs one more pass over the rows, and no memory for each.
Each new condition fails on a doctored record. The audit stayed clean on eight simulated runs of four presets, two of them with 80 and 87 payments in parts, and on `one-way-traffic` and `random-faults` with real processes.
It still bounds no fee of a route that the sender has chosen, since the records lack its channels.

## Planted bugs

| bugs | caught at first | caught now |
| --- | ---: | ---: |
| The 81 earlier ones | 80 | 81 |
| 32 new ones, in deadlines, parts, splices and prepayments | 13 by the campaign or their named test, and 9 by other tests | 32 |

- The campaign no longer catches `missed-grant-ignored` in 100,000 seeds, and `stale-node-trusts-registration` only at seed 99,332. Both now name a test.
- The test that `settled-before-acknowledgement` named stopped catching it during the review, for a reason that was not traced. The campaign and nine other tests catch it, so it names none.
- The campaign caught none of the eight bugs in parts within 10,000 seeds. Few of its schedules restore a node during a payment in parts, so `part_restores` does only that. Its first 4,000 seeds passed, and they catch four of those bugs.
- One of the ten uncaught bugs changed no promise: it delayed a forwarder's own registration. An ignored claim window replaced it.

## Fixes that only their authors had tested

| fix | test | result |
| --- | --- | --- |
| The watchtower's fee rule | Old responses after a withdrawal | **Defect, fixed.** Each cost the node a fee while its payout stayed clamped at 0 |
| Refunds after splices | `refund_sweep`, 6,000 seeds with an honest peer and 6,000 with a cheater's mixed evidence | Held. 4 of 600 seeds catch the original bug |
| Restored adds | 24 cases with a close of the other channel or a restart | Held |
| The retry budget | A receiver that restarts for up to 1.8 s while the limit applies | Held |
| Waiting for the sender's own slots | Failures towards another node renew the 3 s | Held. The wait ends after 10 s |
| `Resubscribe` | Read: order of the records, an interrupted answer, pruned channels, timeouts | No finding |

## Promises and limits that are weaker than the release's

The eight numbered promises keep their text, apart from the capacity in the first.

| subject | release | now |
| --- | --- | --- |
| A receiver beside a cheater | Has minutes to register | Has seconds. An outage of its ledger connection can cost a peer's unpaid HTLCs, up to a quarter of the capacity |
| Promise 7 | No payment is paid in part | One in parts can be, after its sender's data loss or beside a cheater |
| A forwarder's restore | | Can also pay a refused part or a parallel channel's add, with a missed dispute window or a memory snapshot |
| A memory snapshot | | Can also spend a withdrawal, or forget a consent |
| A restored hold that ends unpaid | Is open or cancelled | `outcome_unknown` if it has a claim deadline |
| Promise 4 at a sender | A full channel fails the payment at once | The payment can wait 10 s for a slot, in a burst or after a peer's outage |
| Overload | Fails at once, and limits only routes over the queued hop | Waits up to 10 s, or 60 s after a burst. Payments to slow receivers share one limit |
| Attempts | 8 | 4, for 30 s after a futile payment |
| A failed attempt's cost | 1% of the success fee | Half of it, after a quote |
| Privacy | The lock links an attempt's hops | It also shows the attempt's start and links its parts, and the last forwarder can tell that it is the last |
| An attempt lock's hash | 24 bytes | 20 bytes |
| The ledger's first tick after a restart | 300 ms | Up to 5 s |
| A node's wait for the ledger's answer | 4 s | 32 s through a relay of a large network, and up to 16 s for a turn to connect directly |
| Claims, announcements and policies | Signed | Authenticated by the session |
| The leader's memory | One state | Two |

## Later changes

A second model tester read these. It ran only K141's test.

| change | verdict |
| --- | --- |
| `check_circuits` leaves a dropped add to its stored copy | As strict. The copy is checked, so a second paid successor still fails |
| K32's test of a dropped add has a further restart | As strict. The old schedule is a regular test |
| The self-test mutates a forward with one attempt | The check is unchanged. It accepts a failed forward of a retried payment at a hub that has lost data |
| The `parts` workload | Stricter in final funds and first hops. **Milder** in concurrency: one client for each sender in place of four |
| K141 jams 465 slots | A narrower trigger. The jam of 445 is now a regular test |
| K363's test lacks `should_panic` | Stricter |
| The onion test's 40-bit expiries | It covers the whole field, but not its saturation |
| The suite caps a settled jam's hold at 17 s beyond its invoice's | **More lenient.** It can only raise the attacker's cost, up to the fees paid |
| `deferral.rs` | **Looser**, with the product: an answer survives a graph update and an increase of up to 3 hops' cost. No case is near that bound |
| The delivery benchmark's 16 attempts | Easier, and stated. LDK gets 16 too, and the columns for 8 remain |
| The splice model's session rule | As strict. It explores more sessions for the same properties, and keeps a mutant |
