# The full load on several machines

## Question

The 5,000-node mission does not fit one 32-core machine (see [cpu-per-hop.md](cpu-per-hop.md)): it needs about 150,000
durable writes a second from a disk that gives about 28,000, and even with the data in memory it needs more than 50 cores.
How many machines carry it with every promise held?

Estimate before the run: 95,000 hops/s at 800 µs are 76 cores, plus the network. At most 10,000 writes/s per disk, for low
latency, means 15 machines. So 16 to 24 machines of 8 cores.
