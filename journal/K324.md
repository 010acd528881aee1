# K324: a granted reservation is scored as a slow failure

**Found** by a model tester, with `reservation_scored_as_jam.py`. A wallet with a round trip of 400 ms lost its allowance to a reservation, so the swap that followed was refused.
No release has this bug.

**Cause.** A reservation ends as a failure, whose grace period is a quarter of a fulfill's.

**Fix.** The switch reports its hold as shorter by that difference, so no stored event changes.

**Test.** `reservation_has_the_grace_period_of_a_fulfill` failed without the fix.

**Cost.** A sender that marks its jams as reservations holds them for 1 s without a penalty, not 250 ms. With that grace for every failure, `short-holds` and `short-holds-1x`,
which fail after 900 ms, kept 100%, and ten other cases did not change. We did not run that with failing holds on small channels.
