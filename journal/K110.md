# K110: A revoked token's pipeline kept paying

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** A first reload failed on a read-only token file. The second succeeded, and closed no connection.

**Cause.** The reload closed connections only if the generation exceeded the stored one, which the failed reload had already raised.

**Fix.** Each connection, and each pipeline's task, ends by itself when the generation in memory passes the one with which it started.
That generation rises even if a file cannot be written, and the next reload writes the files again.

**Test.** `revocation_ends_open_streams_although_a_token_file_cannot_be_written` in the process tests.

**Cost.** None.
