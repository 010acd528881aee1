# K313: cancelling a restored hold gives 409

**Found by** a model tester, on real processes. It was a regression of the fix of [K41](K41.md).

**Symptom.** The hold had a plain lock and was pending after the rebuild. The sender reported `failed`, but the invoice became `outcome_unknown`.

**Cause.** Since that fix a forwarder detaches every failed plain lock. The receiver took any detachment of a restored hold for one that the lost period may have seen.

**Fix.** The receiver remembers in memory that an update on a verified channel has detached the hold. The invoice then waits for the payer's notice, which cancels it, or for a settle.

**Tests.** `restored_hold_is_cancelled_if_its_htlc_outlasts_the_rebuild` fails without the fix. `restored_hold_is_not_cancelled_without_the_notice` covers the two cases below.

**Limit.** Without the notice the invoice becomes `outcome_unknown` at the end of its reservation, because the lost period may have revealed the preimage. It does so too if the node restarts between the
detachment and the notice, which take under a second on a connected route.

The script that showed it on real processes passed with the fix, before the simulator's test replaced it.
