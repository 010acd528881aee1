# K89: one unreadable sector of the history blocked backups, exports and starts

Found by a model tester.

**Symptom.** With EIO in an old history file, `backup` wrote nothing, the export was empty, and the node exited for good once
retention reached the file.

**Cause.** Only wrong content counted as damage. Each reader passed a read error on.

**Fix.** All readers share one function, which yields zeros for an unreadable sector. Since the error can be transient,
compaction renames a damaged segment instead of deleting it. A start appends nothing to a damaged segment.

**Test.** `unreadable_file_is_damage_to_readers_backups_and_retention`, seen to fail without the fix, and
`only_unreadable_sectors_become_zeros` for the new reader.

**Cost.** A renamed file counts towards `history.max_size_mib` until the operator removes it.
