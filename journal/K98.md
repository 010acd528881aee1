# K98: an export silently omitted forwards that were compacted while it ran

Found by a model tester.

**Symptom.** A slow export lacked failed forwards and their upfront fees, and nothing named them.

**Cause.** The notice of retention was a response header, from before the first row. Later deletions were reported as damage,
and later compactions not at all.

**Fix.** The export names both kinds, for the part that it had not reached, in a `Sablewire-Retention` trailer. Without `TE:
trailers` it is aborted. It ends at the last forward from before the request.

**Test.** `export_names_exactly_the_forwards_that_retention_removes_meanwhile`. It reads a new return value, so it was not
run without the fix.

**Cost.** A client without trailers must repeat such an export.
