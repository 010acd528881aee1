# K248: a failed forward had no row while its sender stayed down

**Found by** a model tester. The totals had 1,010 msat of upfront fees, and the history none.

**Cause.** The attempt to fix [K102](K102.md). It was never released.

**Fix.** That attempt is reverted.

**Test.** The campaign's checker again requires that the fees of the rows equal the totals.
