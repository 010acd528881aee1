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

The campaign gives every node a tower in two fifths of the schedules that have closes, long outages or a cheater.

## The model check

The model came later, and calls the ledger's rules, which became pure functions for it. It has counterexamples for two defects.

| defect | fix |
| --- | --- |
| A cheater closes honestly. An old response is stored, and the newest has no effect, because it raises nothing. The cheater then replaces its own proof with a forged one of a higher sequence, and keeps all that it has paid since the old copy. This takes two towers, or a leaked response. Found while listing the model's actions | The closer cannot submit again while a response stands in for its peer. An honest node submits once. A tower that repeats its response would not do, because the cheater can wait for the window's last tick |
| An older response replaces a newer one for a fee, because its proof still has a registered HTLC that the node has since released | A replacement must be newer |

**Wrong guesses,** both in the properties. A response can lower the payout: it voids an HTLC that the node has released and that the closer's old proof would pay. And the fees can exceed the final gain, because a later
registration can make the closer's own proof as good as the response. Each fee is below the gain at its time.
