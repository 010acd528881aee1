# K234: a hosted node exited if its daemon died during a record of over 32 MiB

**Found** by a model tester, who kept the daemon down for 15 s.

**Cause.** Since [K120](K120.md), such a record needs a request for the tail, whose timeout of 10 s was fatal.

**Fix.** After a connection error, the node waits for a new session and repeats the request.

**Test.** Only the reproduction, which depends on timing and takes over 15 s. There is no new regression test. Two runs
passed; one on an overloaded machine timed out, for an unknown cause.

**Cost.** None. The driver still blocks until the first request has timed out.
