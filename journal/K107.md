# K107: no warning although no takeover was possible

- **Found by** a model tester.
- **How it showed.** Both members reported `in_sync` without a warning while the standby could not reach the ledger, and a standby that was cut off kept that state.
- **Cause.** The state changed only with an answer of the ledger.
- **Fix.** The standby derives its state from the silence of the primary too. Each member warns without a connection to the ledger, and the standby reports its own to the primary. A standby whose host daemon is down still has no warning.
- **Test.** `members_warn_while_no_takeover_is_possible`, in `process/standby/handovers.rs`. It fails on the released binary.
- **Cost.** An idle member queries the ledger every 5 s, instead of every 20 s.
