# K87: a backup that overlapped a compaction restored without settled forwards

Found by a model tester.

**Symptom.** The backup verified, and the restored node had 16,653 of 19,000 settled forwards.

**Cause.** Retention compacted the last segment before the backup read it. An early segment was then the newest of the
backup. The verifier took it as replaced by the compacted files, but a reader never takes the newest segment as replaced, and
cut them off at its start.

**Fix.** A backup reads its last segment first and cuts the compacted files at its start, which also keeps the totals of all
fees. For older backups, a restore removes the segments that a compacted file covers. In a directory that an earlier release
restored, the next forward starts a new segment, and forwards that were appended to the covered one move to a file of their
own.

**Test.** `backup_that_overlaps_a_compaction_has_every_settled_forward_and_fee`, seen to fail without the fix.
`backup_whose_compacted_files_cover_its_last_segment_is_restored_whole` was not seen to fail: its first form passed without
the fix, and it was then made stricter.

**Cost.** A backup holds one more segment in memory, about 1.3 MB.

## The lifetime fees of an older backup

- **Found by:** The model developer of the first fix.
- **Symptom:** After the restore of an affected backup of 0.3.0, `feereport` started again from 0.
- **Cause:** The restore removed every segment, and only a segment's header has the totals.
- **Fix:** It first writes an empty segment with the last one's totals and the later settled forwards. The backup does not have the later
  failed ones, so the report is marked as incomplete if there were any.
- **Test:** A new assertion in `backup_whose_compacted_files_cover_its_last_segment_is_restored_whole`. It fails with the fix disabled.
- **Cost:** None.
