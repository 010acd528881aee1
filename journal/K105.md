# K105: A second process on one directory exited with 3

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** The example unit restarted it every second.

**Cause.** `find_exit_reason` knew the lock of a copy, but not that of the directory itself.

**Fix.** Both give status 2.

**Test.** `second_process_on_one_data_directory_exits_with_status_2` in the process tests.

**Cost.** None.
