# K277: a copy of an empty directory answered 404 for a confirmed invoice

- **Found by:** A model tester.
- **Symptom:** A member lost its data directory and started without the ledger. After a kill and a copy of the new
  directory, it answered as a node without records.
- **Cause:** Requests waited for the first grant only while the disk could be that of a new node. A copy is stale, which
  ends that possibility.
- **Fix:** They also wait on any disk that has had no grant and has no invoice, payment or forward.
- **Test:** `copy_of_an_empty_replacement_directory_denies_no_invoice`. It fails without the fix.
- **Cost:** None.
