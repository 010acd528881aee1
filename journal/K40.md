# K40: a withheld signature restarted a verified node as stale

**Found by** a model tester, on real processes (`protocol/withheld_signature_restarts_node.py`).

**Symptom.** A peer withheld a node's last signatures from its rebuild, and showed them later. Each time the node restarted, and its open invoices became `outcome_unknown`.

**Cause.** A signature has no date, so one from the known loss passed for a new loss.

**Fix.** Each rebuild starts an epoch, which grows with the incarnation. Every later proof and release is preceded by a MAC over it and that epoch. The peer stores the
MAC with the signature, and returns it before its `Reestablish`. A forgotten signature without a MAC of the current or a later epoch is adopted, and makes nothing stale,
also after a restart. A peer that omits a MAC gains no more than by withholding the signature.

**Tests.** `signature_from_before_a_rebuild_shows_no_new_loss` and `signature_from_after_a_rebuild_shows_a_rollback`, in the simulator. They were not run without the fix.

**Cost.** Only on a channel that has been rebuilt: a message of 37 bytes for each proof and release, and about as much in the peer's WAL. Wire and storage version 4.

**Remains.** The ledger's evidence has no MAC. A peer that force-closes with a withheld signature still causes one restart, at the price of the channel. A channel that
an earlier release has rebuilt has no epoch until its next rebuild.
