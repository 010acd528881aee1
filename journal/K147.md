# K147: withheld settles make a router refuse an honest hub

**Found** by a model tester, with `protocol/withheld_settles_block_honest_peer.py`. Without a base fee, a customer went from 100% to 0%.

**Cause.** The limit of 3,072 unsettled HTLCs applied to a whole incoming channel, and halved with overdue ones. An honest hub settles only
after its own payers have, so any sender could use that limit up. Each unpaid fulfill also cost the hub standing, while the sender had
the excuse of an outage.

**Fix.** The incoming limit and that penalty are removed. The scarce resource is the 4,096 entries of the outgoing proof, and ranks now share
it: unsettled HTLCs count in their pair's slot rank, and an HTLC needs as many free entries as its rank, up to 2,048. Ranks travel with
the HTLC, so a later hop also tells a hub's customers from its withholders.

**Tests.** `crates/sim/tests/sim/withheld_settles.rs`, `settles_that_a_sender_withholds_cost_no_forwarder_its_standing`, and the suite's
`ignored-fulfills`. Only the second was run without the fix, and failed.

**Cost.** A sender with a high rank is refused from 2,048 HTLCs in a proof, not 3,072.

**Rejected on paper.** Registering every overdue forward lets a payment of 1 msat cost its forwarder the ledger's fee.

**Remains.** Behind 2,048 withheld endorsed HTLCs, a customer with under 1/2,048 of the channel's reputation ranks like the attacker and is refused.
