# K213: one start on another network damaged a data directory for good

**Found** by a model tester. After the configuration was corrected, open invoices were `outcome_unknown` and a hold had failed.

**Cause.** The stored state named its node but not its network, so another ledger's grants, ticks and registry were applied to it.

**Fix.** The first event from a ledger stores its id, and a start with another id is refused. A mistyped id reaches no ledger,
and so binds nothing. Data of formats 1 to 3 is refused if it has proofs from peers and none is signed on the configured network.
Such data without a peer's proof is not checked at its first start in format 4.

**Tests.** `other_network`, a process test.

**Cost.** A new entry in storage format 4.
