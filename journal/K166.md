# K166: Clients waited for good on a hung member

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** `backup` stayed on a paused primary after the takeover. So did `pay` on a paused standby that had refused it once.

**Cause.** A download did not watch for a takeover. A request left a member only for a higher incarnation, but a standby reports its primary's.

**Fix.** A download fails at a takeover, as an event stream does. A request also leaves for a primary of the same incarnation.

**Test.** Both tests of `crates/client/src/failover.rs`, against mock members. They were not run without the fix; the tester's two scripts show the bug on the release.

**Cost.** None.
