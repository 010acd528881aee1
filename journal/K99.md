# K99: a damaged download looked complete over HTTP/1.0

Found by a model tester.

**Symptom.** An export or backup of a damaged history had status 200, no warning and a normal end.

**Cause.** The node aborted the response by closing the connection, which is how HTTP/1.0 ends a complete one.

**Fix.** For HTTP/1.0 a first run measures the `Content-Length`. Damage adds one byte to it, and the header
`Sablewire-Warning`. The last chunk waits until the second run has found nothing missing. A TCP reset was rejected because a
TCP proxy can turn it into a normal end, and a temporary file because it can fill the disk.

**Test.** `http_1_0_download_reaches_its_content_length_only_without_damage`, seen to fail with the released binary.

**Cost.** Over HTTP/1.0 a download reads everything twice, and is aborted if retention changes its length meanwhile.
