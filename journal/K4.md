# K4: a paused or isolated node fails its HTLCs after their expiry

**Found by** the audit of fault runs, and shown by `protocol/paused_node_fails_late.py`. It is open.

**Cause.** A forwarder may fail its incoming HTLC only once the outgoing one can no longer be claimed, which is at the outgoing expiry. If it is paused
or isolated from before then until after the incoming expiry, it can deliver nothing in between.

**No fix exists at that node.** Before the fault, the run equals one in which the receiver registers its preimage at the last tick, so an earlier failure
would lose the amount. A longer expiry delta only needs a longer pause. The payer does not depend on the failure: it removes the HTLC at its expiry
with the ledger's statement.

**Not examined.** One earlier run also had late failures at healthy nodes during another machine's cut.
