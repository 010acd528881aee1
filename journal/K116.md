# K116: Idle streams of the read-only token locked out the admin token

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** With 512 open event streams, `settleinvoice` waited in the listen backlog.

**Cause.** Any valid token protected its connection from eviction, and none was reserved.

**Fix.** A sixteenth of the connections is reserved for the admin token, and another for it and the invoice token. A connection beyond its
quota gets 503 and is closed. The limit on outstanding pipelined items had the same fault, and now applies to each token.

**Test.** `streams_of_a_narrower_token_leave_connections_for_the_wider_ones` in the process tests.

**Cost.** The read-only token has 448 connections instead of 512.
