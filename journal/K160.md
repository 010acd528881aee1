# K160: a misnamed compacted file made retention delete the whole history

Found by a model tester.

**Symptom.** With one wrong digit in a name, retention deleted every file, and later each new one, and blamed the size limit.

**Cause.** Retention took the name of the next file as the end of the oldest, stored that as the deleted prefix, and deleted
each file whose name was below it.

**Fix.** Before each pass, a file whose content contradicts its name is renamed so that no reader lists it. A compacted file
ends where its own header says. A stored prefix beyond the newest segment is ignored, so a directory that has one keeps new
forwards again. A replaced segment is deleted only if a compacted file has all its settled forwards. Giving a file its right
name automatically was rejected: it may be from another node or time.

**Test.** `misnamed_file_is_kept_and_costs_no_forward_of_another_file` and
`replaced_segment_is_kept_if_its_compacted_file_is_damaged`, seen to fail without the fix.
`empty_file_with_a_high_index_costs_no_forward` was not seen to fail: its first form passed, and it was then made stricter.

**Cost.** A start reads one frame of each history file, about 2,000 files at the default limit. This was not timed.
