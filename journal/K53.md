# K53: report.html omits warnings and violations

**Found by** a model reviewer, in a browser.

**Symptom.** The page listed 10 of 430 violations as if they were all, and did not say that the machine was overloaded or that the drain had timed out.

**Cause.** The page and the terminal's summary each built their own list of violations. Only the summary had the overload warning, and the
drain's warning went to standard error and into no record.

**Fix.** Both render `describe_violations` and `list_warnings`. `run.json` has `undrained_node_count`, which is 0 if absent. It costs nothing.

**Test.** `page_has_the_warnings_and_the_number_of_omitted_violations`. It needs the new field, so it was not run without the fix.
A script on real processes showed the omitted count before the fix.
