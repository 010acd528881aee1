# The target with searches on workers and a list of absent nodes

**Questions for a cluster.** [The last runs](full-size-features.md) of `global` lost their busiest sender, and served 81% of the healthy routes during a region's failure. Both causes have been changed, and tested with at most 2,000 nodes.
Do the changes hold with 20,000? Does the mission now fit 8 machines of 8 cores? The target names 24 machines, which also form three clusters of 8.
