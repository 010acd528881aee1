# K283: the checker reported a release that was not durable

**Found by** the fault campaign, in seed 620066722, whose schedule has since changed. Two later seeds with that report were traced. The release was durable in both.

| seed | cause | fix |
| --- | --- | --- |
| 810367545 of `5fd7b07` | The payer had lost a proof and signed another with its sequence. The payee then restored a copy with the first. Neither side was behind, so the session started, and the payee released an id that the payer used for another HTLC | A `Reestablish` whose acknowledged proof does not continue the stored one closes the channel, as in [K270](K270.md) |
| 820028583 | The checker counts a restored release once a `Reestablish` shows it, and skips that message if both ends have lost data | It also counts the restored ids of a `Release` |

**Test.** `payee_releases_nothing_of_a_proof_that_its_payer_has_replaced` in the simulator. It fails without the fix.

**Cost.** None. The next update would have closed the channel.
