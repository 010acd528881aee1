# K77: a live clone and its original both held the grant

**Found by** a model reviewer, by reading. The simulator then showed it. It was not run on real virtual machines.

**Cause.** A clone has the original's instance id, so the ledger let each resume the grant, and evict the other's connection.

**Fix.** The ledger stores a random [token of the disk](../docs/protocol.md#disk-tokens), which only the holder of the previous one can replace.
Each grant causes a new token, so the evictions separate even two idle clones. The loser starts again. Its witness claims that the owner
has ended, but the ledger ignores a witness that vouches for a disk without the token. It challenges the owner, and refuses the loser.

The design on paper changed in three places:

- A token rides on the next record if the last one is confirmed, so the first write after an idle heartbeat is covered at once.
- Unfunded nodes get tokens too. One is kept only as long as its grant, and they share at most one block in 50 ms.
- An absent token matches only a ledger without one, so a directory from before the upgrade is no exception.

**Tests.** `only_one_of_two_live_clones_keeps_the_node` fails without the exchange. The simulator's other `disk_tokens` tests crash either
side at each step. Two of them report a false `stale` if the tokens are not stored. `proto` has the ledger's verdicts.

**Cost.** A node that writes sends one more request to the ledger per heartbeat, and writes at most one more record. The ledger commits up to
20 more blocks a second. Neither was measured at scale. Wire, storage and ledger format 4.

**Remains.** The loser serves until it next reaches the ledger, and the winner does not learn what it has confirmed meanwhile unless a peer
shows it. To the loser, that time looks like a ledger outage.
