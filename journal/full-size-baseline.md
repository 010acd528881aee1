# The mission at full size, before the speed work

**Question for a cluster.** The mission does not fit one 32-core machine. With the lock kind restored in the launchers' invoices, does it
run on 24 machines of 8 cores with a clean audit and with the hops of one host, and where does its time go? 24 is the size of the last
measurement, which this one must be comparable with.
