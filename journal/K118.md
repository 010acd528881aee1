# K118: the channel rules of a node with an empty account were not enforced

**Found by** a model tester, on real processes (`services/ledger_unfunded_rules.py`).

**Symptom.** A node outside `allowed_peers` opened a channel to a node without a balance.

**Cause.** The ledger rejected the rules for lack of credit, and kept the defaults.

**Fix.** An author that cannot pay sets its rules for free. Identities cost nothing, so three bounds keep them from harming funded nodes:

- The transactions have their own queue, and an allowance beyond the block capacity.
- They create no account. The rules of an identity without one are dropped with its grant, of which the ledger keeps 16,384.
- Only 256 such identities can store over 16 allowed peers. Otherwise they could store 512 MiB.

A stored block can hold rules that were rejected when it was applied, so new blocks have a new `RuleSet`.

Keeping the rules with the node's connection would need no new format, but would not enforce them while the node is down.

**Tests.** `rules_of_a_node_that_cannot_pay_for_them_are_enforced` and `free_rules_with_long_allowlists_are_limited` in `sablewire-proto`
fail without the fix. `earlier_block_is_replayed_without_free_rules` guards the replay.

**Cost.** At most 16 MiB of node ids in the state, and a fourth queue. 16,384 newer identities displace the rules of a node that has never had
funds, until it reconnects.

## Displaced rules

Bounded memory cannot hold the rules of unboundedly many free identities, but it can refuse the opens that it cannot judge. Dropped rules now
leave a tombstone for the first two bytes of the id, which allows no peer. A grant or a transfer copies it to the identity, or an opener could
lift it with 1 msat. The ledger closes the displaced node's connection, so a running node sets its rules again at once.

`displaced_rules_allow_no_open_until_their_node_sets_them_again` in `sablewire-proto` shows it, and was not run without the fix.

The cost is at most 65,536 entries, about 3 MiB. After such a flood, a channel to a node that has never had funds can need that node to run first.
The 257th long allowlist is still rejected, with an alert, and its node keeps its earlier rules meanwhile.
`rejected_allowlist_does_not_leave_every_peer_allowed` is expected to fail.
