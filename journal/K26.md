# K26: a restored sender reported `failed` for a repeated request that had paid

**Found by** the fault campaign, in seed 120966385 of `2e94297`.

**Cause.** The sender compared the invoice's creation time, by the receiver's clock, with the end of its lost period, by its own.

**Fix.** Before each attempt the sender tells its first hop that creation time. The peer stores the latest, and returns it in its `Reestablish`. A rebuilt sender doubts every
invoice up to it, so no two clocks are compared. The value is limited to an hour ahead, since a receiver or the peer chooses it. Unlike [the earlier attempt](recovery-causes.md), invoices do not change.

**Test.** `repeated_request_is_not_failed_because_of_a_clock_error`, whose first case was an expected failure.

**Cost.** A message of 17 bytes for each attempt, and as much in the first hop's WAL. That peer learns when the invoice was created. Wire and storage version 4.

**Remains.** The old comparison decides if that channel has closed, its peer has lost its disk too or stays away for longer than a heartbeat is recent, or the clock error exceeds an hour.
It also decides until a hidden rollback is revealed. The checker's exception is therefore unchanged: one that needed a closed channel or a peer's loss failed 12 of 200,000 seeds.
