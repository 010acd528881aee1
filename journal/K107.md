# K107: no warning although no takeover was possible

- **Found by** a model tester.
- **How it showed.** Both members reported `in_sync` without a warning while the standby could not reach the ledger, and a standby that was cut off kept that state.
- **Cause.** The state changed only with an answer of the ledger.
- **Fix.** The standby derives its state from the silence of the primary too. Each member warns without a connection to the ledger, and the standby reports its own to the primary.
- **Test.** `members_warn_while_no_takeover_is_possible`, in `process/standby/handovers.rs`. It fails on the released binary.
- **Cost.** An idle member queries the ledger every 5 s, instead of every 20 s.

## The standby's host daemon

- **Found by:** A model tester.
- **Symptom:** No warning, although a takeover would have failed.
- **Cause:** A standby does not use its daemon before a takeover.
- **Fix:** It asks the daemon for its id twice a second, and reports each change to the primary. Both warn, and
  `switchover` is refused.
- **Test:** `members_warn_while_the_host_daemon_of_the_standby_is_down`. It fails without the fix.
- **Cost:** Those requests, and one more message.
