# K145: a receiver's outage takes the standing of a distant sender

**Found** by a model tester, with `jamming/outage_costs_standing.py`. A sender two forwarders away lost 99% of its standing.

**Cause.** A slow endorsed HTLC cost its incoming peer a quarter of its fee, and only the outage of the direct outgoing peer excused that.

**Fix.** That penalty is removed. A report of a distant outage could not be verified, and an attacker's receiver can go offline at will, so
with such an excuse the penalty would have reached only honest senders. Standing still bounds the pending endorsed HTLCs, and
holds with a price still forfeit credit or collateral.

**Test.** `outage_of_a_distant_receiver_costs_no_standing`.

**Cost.** A sender whose slow jam has ended can endorse another one without paying again.
