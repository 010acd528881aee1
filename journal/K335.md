# K335: the backlog factor refuses an honest burst

**Found** by the attack suite. On seeds 3101 to 3103, `peacetime-burst` missed its goal in 3 of 9 runs, and in none with 0.3.0. No release has this bug.

**Cause.** The backlog factor of [K10](K10.md) subtracts the usual load, which lags seconds behind a burst. A new receiver that had settled 50 payments in order
and held 400 had its collateral multiplied by 28 to 32. Without the factor, the runs that we repeated equalled those of 0.3.0.

**Fix.** The factor is divided by 1 plus the usual load. The burst then misses in no run, and `infrequent-resets-1x`, which needs the factor, keeps 99.4% at worst.

**Test.** `backlog_of_a_burst_that_settles_does_not_multiply_its_collateral` failed without the fix.

**Cost.** A prepaid pair that keeps about 20 settling payments pending looks like that burst, and so avoids the factor. The suite has no such attack.

**A failed attempt.** Constant divisors of 16 to 48 in place of 8 left 2 or 3 misses.
