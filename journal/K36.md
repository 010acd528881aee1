# K36: a member without its directory answered as an empty node

- **Found by:** A model tester.
- **Symptom:** A confirmed invoice gave 404 at a member that had lost its data directory and `seed.paired`, and could
  not reach the ledger.
- **Cause:** Nothing told that process from a new node, which serves without the ledger.
- **Fix:** A directory that started empty answers requests for payments, invoices, forwards and backups with 503 until
  its first grant, also after a restart. The exception needs positive evidence: `init` puts `seed.unused` beside a seed
  that it has generated, and the first grant or membership removes it.
- **Test:** `member_without_its_directory_and_marker_does_not_answer_as_an_empty_node`. It fails without the fix.
- **Cost:** A node that is recovered from its seed alone creates no invoice before it reaches the ledger.
- **Failed attempt:** The first version also refused a restored backup of format 2, which has no grant either.
  `payment_that_format_2_has_dropped_gives_a_conflict` showed that.
