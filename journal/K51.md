# K51: the end of a slow jam raises a false alert

**Found** by a model tester; `protocol/slow_jam_raises_flood_alert.py` showed it. The expiry of 160 holds raised `failure_flood`, and alerts
named peers with no refused, failed or pending HTLC.

**Cause.** The detector counted every failure in the window of its end, however long it was held. It also kept as a source every peer that had had
one HTLC pending at any check.

**Fix.** A failure after 10 s or more counts only in the active alert of its jam, and starts none. A source without any HTLC is named only if it
ranks first, which is the peer that held the most and has since settled.

**Tests.** `expiry_of_a_slow_jam_counts_in_its_alert_and_starts_no_other` and `only_the_first_source_is_named_without_an_htlc`. They were not run
without the fix. The events of the older tests had all been received at time 0, and now have their time of resolution.

**Cost.** Slow failures that never hold 30% of the slots raise no alert.
