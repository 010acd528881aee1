# Replaying blocks of format 1

New rules would change the result of old blocks: a small channel would be rejected, and a large close would cost more.

| option | verdict |
| --- | --- |
| Apply the log with the old rules, and store one snapshot | A replica does not know which entries are committed |
| Keep a frozen copy of the old state machine | The same logic twice |
| Convert each entry, and mark it with its rule set | Chosen. Three conditions test the mark |

Replicas have different snapshots, so converting a state must commute with applying a block. That is why an old block's payout
stores no paid proofs, although it could. The test replays blocks and states that the code of format 1 wrote, from each snapshot.

Replicas compare a hash of the encoded genesis state. With the new encoding, a replica with an empty disk could never have joined an
upgraded cluster, so the hash stays that of the format 1 encoding.
