# K85: retention deleted a damaged result file with unexpired results

Found by a model tester.

**Symptom.** After one damaged block, retention dropped the whole file. Unexpired settled invoices gave a plain 404, their
hash could be used again, and `has_lost_data` returned to false.

**Cause.** A damaged file cannot be pruned, so a rule dropped it instead. It recorded the bounds as `lost`, which nothing
reported.

**Fix.** The rule is gone: a damaged file stays listed, readable and repairable until all of it has expired. A `lost` that an
earlier release stored counts as damage until it has expired. The search for more of this kind found that a backup zeroed up
to 1 MiB of a result file for one unreadable sector, which can include the index. It now lacks only that sector.

**Test.** `retention_keeps_a_damaged_file_until_all_its_records_have_expired`, seen to fail without the fix.
`every_damaged_or_missing_record_is_in_a_gap` required the deletion, and now requires that the file stays.
`copy_lacks_only_the_unreadable_sector` and `loss_by_an_earlier_release_is_reported_until_its_records_have_expired` call new
functions, so they were not run without the fix.

**Cost.** A damaged file keeps its share of the limit, normally at most an eighth, until its last invoice expires.
