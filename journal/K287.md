# K287: SIGHUP ended the host daemon

- **Found by:** A model tester, as a lead.
- **Symptom:** A SIGHUP to all `sablewire` processes reloaded the nodes, and ended their daemon. They then committed nothing.
- **Cause:** The daemon had the signal's default action.
- **Fix:** It blocks the signal.
- **Test:** `daemon_ignores_sighup`. It fails without the fix.
- **Cost:** Like a node and the ledger, it outlives its terminal.
