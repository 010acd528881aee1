# K11: a stranger's hold takes 55% of a balance

**Found** by a model reviewer; see [held-liquidity.md](held-liquidity.md). `protocol/stranger_holds_balance.py` shows it, and is expected to fail.

**Cause.** The hold limit applies only to expiries of over 500 ticks.

**A failed attempt.** We applied it to every expiry. With no attacker, `peacetime-init-large-payments` then lost 56 points, and missed its goal in all 9 runs.
Until it resolves, a hold with a default expiry is the same input as a large payment, so a limit that refuses one refuses the other.

**Not attempted.** Offsetting the outflow by amounts, not by payments, needs a stored incoming volume. An attacker could still buy the limit away for the fees on that volume.
