# K336: forged descending ranks let one pair fill a channel

**Found** by a model tester, with `forged_ranks_evade_pair_limits.py`. A customer went from 100% to 0%, whether the target's peer held the jam or a receiver behind it.

**Cause.** The pair limit omits a pair's HTLCs of a higher rank, as those of other senders. Since [K302](K302.md) the backlog does too. A sender may claim any higher rank.

**Fix.** Each has a second bound that ignores ranks. The pair limit excuses at most the pair's share of the reserve. The backlog counts at least twice the pair's
locked collateral over that of the new HTLC. K302's sender, whose holds lock nothing, still does not count.

**Tests.** `forged_ranks_do_not_hide_a_pair_from_the_pair_limit` and `forged_ranks_do_not_hide_a_pair_from_the_backlog_factor` both failed without the fix.

**Cost.** A forwarder with a small share that carries a jam into the end of the reserve is refused there, with its customers; see [K341](K341.md).
A customer at a high price locks up to a quarter of what others have locked in its pair.

**Remains.** By our reading, a few endorsed sender identities still take the last slots if the target's own peer holds the jam, as in 0.3.0. That peer can also simply fail the customers' payments.
