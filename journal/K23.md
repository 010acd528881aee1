# K23: a forwarder that lost its disk kept the amount of a late settle

**Found by** a model tester, on real processes (`recovery/reproduce.py late_settle_disk_loss`). Two of its four variants are fixed.

**Cause.** The lost period had detached the outgoing HTLC, or the backup held its unacknowledged detachment. The rebuilt proof looks the same as if the HTLC had been
settled, so the forwarder could not believe a payee that asked for it.

**Fix.** A detachment carries a second circuit tag, with another key, which the payee stores. A payer that is asked about an HTLC from before its loss requests that tag, and pays by a
late settle if it names a paid incoming HTLC. The tag of an add names none, and the ledger applies one late settle for each HTLC. Unmatched settles now survive restarts, up to 65,536.

**Tests.** `settle_reaches_an_htlc_that_a_lost_period_has_detached` and `payee_cannot_present_a_settled_htlc_as_detached`, in the simulator. They were not run without the fix.
The checker's exception now also needs a data loss of the payee. Since [K20](K20.md), the script's schedule creates no late settle.
A settle that arrives after the payee's query repeats the request at once: in seed 701029528 of `e02685c` the network looked drained before the next query.

**Cost.** 16 bytes for each detachment, and two kinds of message in wire version 4.

**Remains.** The forwarder keeps the amount if its upstream peer cannot list the settle: after 512 later ones, a cooperative close, a missed dispute window or its own loss. It does so too if the payee has lost the tag.

The payee also lacks the tag if the detachment was only in the forwarder's final proof of a force-close, as in seed 810487494 of `5fd7b07`. The checker does not excuse that.
