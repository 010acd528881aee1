# The mission on 1,000 machines

**Questions for a cluster.** No run has had more than 24 machines, and 1,000 launchers have run only on loopback addresses. Do the launch, the ledger, the observers and the merge work with 1,000 real ones?
What does a hop cost when every message crosses the network, and what sets the tail? The smallest cluster that answers this has one core for each machine, and four for the ledger, the first launcher and the busiest nodes.
