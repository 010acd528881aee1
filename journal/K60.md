# K60: the checker excused more than the protocol's limits

**Found by** model reviewers, by reading.

| the checker accepted | now only |
| --- | --- |
| `settled`, `accepted` or `outcome_unknown` for any unpaid invoice of a node with an unreliable channel | If an add for that invoice was sent on such a channel |
| Any status of an invoice with one HTLC on such a channel | The statuses that its other HTLCs allow |
| More settled invoices than received funds, at an intact node with such a channel | Never |
| A swap with only its incoming leg, if any node cheated or lost data | If that node is on a leg, or a cheater has used the lock |
| An unpaid `settled` payment behind a cheater, if the sender lost data at any later time | If it lost data before that report |

**Test.** `cheater_on_another_channel_excuses_no_accepted_invoice` covers the first row. It was not run against the old checker.
Of 150,000 seeds from 700,000,000, one fails, by a rule that did not change: 700111821, a swap beside a second process, which is probably K29.

**Failed attempt.** Forbidding `outcome_unknown` at every intact node failed 404 of 80,000 seeds, all with a cheater. In the one that was traced, the node had
reported an unproven data loss on the cheater's channel.

**Remainder.** The checker does not know the result of an HTLC on an unreliable channel, so it accepts either for its payment and its invoice.
