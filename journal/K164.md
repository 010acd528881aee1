# K164: a merge turned a settled invoice back into an unknown outcome

Found by a model tester.

**Symptom.** An invoice was archived as `outcome_unknown` and then settled. Its file was missing during one start and put
back. A later merge made it `outcome_unknown` again.

**Cause.** A revised invoice stays in memory if a look-up finds its archived version. The look-up missed it, so a second
version was archived, and a merge kept that of its first input.

**Fix.** An invoice that a damaged file may hold is not archived. For files that already have two versions, look-ups, lists
and merges choose by content: `settled` wins. Choosing by file order was rejected, because a merge of files that are not
neighbours moves old records past newer ones.

**Test.** The two unit tests of `switch/src/history.rs`. Each was seen to fail with its part of the fix disabled.

**Cost.** While a file is damaged, invoices that are no newer than its newest one and finish later stay in memory.
