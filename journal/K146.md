# K146: unsettled HTLCs exceed a channel's slots and cap

**Found** by a model tester, with `jamming/unsettled_htlcs_exceed_limits.py`. With a paused sender, a channel held 600 HTLCs and 1.5 times its cap.

**Cause.** An HTLC left both limits at its fulfill, but stays in the channel until its settle.

**Fix.** Unsettled HTLCs count against both limits of every HTLC that is not endorsed after admission. Only the payments that promise 5
protects, and a node's own endorsed ones, can still exceed them, within the bound of [K147](K147.md).

**Test.** `unsettled_htlcs_count_against_the_limits_of_an_unendorsed_htlc`, which was not run without the fix. Its twin for an
endorsed HTLC is expected to fail.

**Cost.** 483 withheld settles stop unendorsed payments, where it took 3,072. In `infrequent-ignored-fulfills`, all victims together keep 82%,
because some have no standing, or too little for a large payment.

**A failed attempt.** We also counted them for endorsed HTLCs. Once unsettled HTLCs outnumbered the free slots, an HTLC needed one free slot for
every eight of its rank. On seeds 1101 to 1103 of three topologies:

| | kept | the attempt |
| --- | ---: | ---: |
| `infrequent-ignored-fulfills-1x`, senders in good standing: mean | 94.2% | 69.2% |
| Its runs under 90%, of 9 | 1 | 9 |
| Misses of `peacetime-30-slots` and `peacetime-small-cap`, of 18 | 2 | 11 |

**Why the promises conflict where fees do not cover a registration.** A forwarder can remove a fulfilled HTLC only by paying it, with the payee's release, or after its
expiry. It may pay only once it is paid or the lock is registered, or else an outage costs it the amount. A registration takes a tick and a fee, and an
honest receiver registers only after its timeout. Now let 483 identities each repeat the history of a customer with one payment. Each is in good standing,
and its next HTLC is the same input as that customer's, so a node that keeps promise 5 admits it while a slot is free. All withhold their settles. They
repeat that whenever a slot is freed, so each of the customer's payments is either refused or the channel's 484th. Unlike in a slow jam, the receiver's reputation does not help, because the
identities can pay the customer's own shop, which fulfills at once.

**A second failed attempt.** The argument above does not cover default fees. We applied the limits to endorsed HTLCs too, and a forwarder registered each fulfill at once while half of
the channel's slots were unsettled. In one simulated run with ticks of 1 s, eight senders withheld 2,400 settles within about 5 s, and a customer made 24 payments:

| | kept | the attempt |
| --- | ---: | ---: |
| Most HTLCs in the channel | 2,055 | 483 |
| The customer's settled payments | 24 | 18 |
| The same while the ledger is down | 24 | 4 |

That breaks promise 5, and is not included. It was not combined with the ranks of the first attempt.
