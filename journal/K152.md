# K152: the promise check's `ownership` does not finish on a busy machine

**Found by** a model tester. A copy of a node never reached the ledger.

**Cause.** The harness, not the product. To name the dialer of a connection, each relay thread scanned `/proc/net/tcp`. Beside 2,000 idle
nodes that table had 160,587 lines, and concurrent scans took 3.6 s at the median and up to 407 s. The run then timed out while it waited for `is_synced`.

**Fix.** The relay asks the kernel for the one socket, through `sock_diag`. No limit, timing or workload changed.

**Test.** Both versions ran `ownership` with three replicas and seed 1 at the same time, on the same 16 cores beside those nodes. The old one
failed as above, and the new one passed every check.
