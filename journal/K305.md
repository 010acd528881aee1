# K305: a peer without good standing keeps its endorsements

**Found** by a model tester, with `jam/endorsed_without_standing.py`.

**Cause.** [K267](K267.md) capped the risk at 256 fees, so the standing of 64 fees endorsed any number of HTLCs. The view used the uncapped risk.

**Fix.** The cap is at least one fee for each pending endorsed HTLC. Large holds can still take the uncapped risk above the standing while
small HTLCs stay endorsed, so `is_in_good_standing` no longer subtracts the risk under `headroom`. That only adds peers to the group.

**Tests.** `standing_bounds_the_number_of_endorsed_htlcs` and `peer_whose_endorsement_passes_is_shown_in_good_standing` failed without the fix.

**Cost.** As in 0.3.0, four held HTLCs for each fee that an honest forwarder has paid remove its endorsements, though now at least 256.
