# K343: `sablewire run` lost rows after a sender's data loss

**Found by** a model reviewer, by reading. It was a regression of [K21](K21.md)'s fix.

**Cause.** The load generator creates invoices 1 to 5 s ahead and pays them under a key. A recovered sender refuses an unknown key for such an invoice, so
those rows ended as `payment_refused`.

**Fix.** If a row's first request gets 409, the generator creates its invoice again, once.

**Test.** None in CI, because the affected rows depend on the restart's duration.

**Cost.** One more invoice for each such row.

**Run.** Four runs of `experiment random-faults`, with 842 lost or stale disks, had no `payment_refused` row. It was not run without the fix.
