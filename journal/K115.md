# K115: Unread error lines exhausted the memory

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** Two unread pipelines with the invoice token took 2 GiB, and the node aborted.

**Cause.** Each error repeated its invalid value, escaped to six times its 1 MiB, and a pipeline queues 128 lines.

**Fix.** `ApiError::new` cuts the middle of any message over 1 KiB, which keeps the field's name and the expectation.

**Test.** `error_does_not_repeat_a_long_value` in the process tests.

**Cost.** None.
