# K132: a stray name in history/ or results/ stopped the start

Found by a model tester.

**Symptom.** A history file without a leading zero, or `results/lost+found`, ended the start with an error that named no
file.

**Cause.** The history parsed any number and then opened the name with 20 digits. The start deleted each unlisted entry of
`results/` as a file.

**Fix.** The history lists only files with 20 digits, and subdirectories are ignored in both directories. Errors name the
file. Unlisted result files can also be moved out of a `results/` that is a volume of its own.

**Test.** `subdirectory_of_the_results_is_ignored`, seen to fail with the released binary, and the name of 19 digits in
`misnamed_file_is_kept_and_costs_no_forward_of_another_file`, which failed at an earlier case without the fixes.

**Cost.** None.
