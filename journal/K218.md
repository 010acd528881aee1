# K218: A byte order mark hid a PEM section

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** The node did not start, and its error named no file.

**Cause.** The PEM parser skips a first line that starts with the mark.

**Fix.** The node and the client drop it. A file without a certificate is named.

**Test.** `pem_files_may_start_with_a_byte_order_mark` in the process tests.

**Cost.** None.
