# K205: Commands stayed on a hung former primary

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** With a paused member's `node.toml`, `invoice` and four other commands failed with an unknown outcome, long after the takeover.

**Cause.** A new client sent a request that cannot be repeated to a member from which it had not heard.

**Fix.** Unless that member has answered within 200 ms, a query for its status precedes such a request, and follows the takeover.

**Test.** `command_that_cannot_be_repeated_avoids_a_hung_former_primary` in the process tests.

**Cost.** One round trip for such a request, only with a standby.
