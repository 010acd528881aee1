# The watchtower

**Problem.** A peer can close with its initial proof while the node is away for a dispute window, and keep everything that it has paid. The process that prevents this must not hold the seed.

Only the last option was built.

| option | verdict |
| --- | --- |
| The tower holds the node's signed `ForceClose`, which the ledger already takes from anybody as a response | No change of the ledger. But the node would count as having submitted. On its return it takes that for a data loss, and skips the refunds of a missed window. Its own proof in that evidence could also pay an honest closer for settles that the closer never received |
| Anybody submits the peer's proof, without the node's signature | The cheater submits a proof of its own first, with a huge sequence and a low amount |
| Merge the peer's proof into the closer's evidence | The same proof defeats that, since evidence is merged by sequence |
| **The node signs the peer's proof and release, which stand in for its evidence while it counts as absent** | An honest closer has those or newer ones, so its payout never changes. No stored field is added, and the node's recovery is unchanged |

A signed response can only help its node, so the read-only token may fetch it. A replacement costs the node a fee, and so must raise its payout by more than that.

The tower pulls. A push with each payment would leave no gap, but would put the tower on the payment path, which is what a standby is for. The price is the payments of the last interval.

The campaign gives every node a tower in two fifths of the schedules that have closes, long outages or a cheater. The model check has no tower.
