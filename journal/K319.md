# K319: a cheater makes an unpaid invoice `outcome_unknown`

**Found by** the fault campaign at `1a924d7`, in seeds 910023246 and 910216977. It is open, and has no directed test yet.

**Symptom.** A swap's invoice with a plain lock is `outcome_unknown`, and was never paid. Both schedules have a cheater that retracts a release. In the second, no disk is lost.

**Cause.** Not traced. The force-close for a contradicting proof ([K270](K270.md), [K283](K283.md)) and the delayed cancellation of [K298](K298.md) are suspects, since 600,000 seeds before those fixes had no such failure.
