# The mission at full size, with trunks

**Question for a cluster.** Trunks, relays and the pipelined sequencer have run only on loopback. Do they carry the whole mission on real machines with a
clean audit, what does a hop cost there, and how few machines of 8 cores does it need? 16 collapsed before.
