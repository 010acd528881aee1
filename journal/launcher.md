# Launching and breaking thousands of processes

The launcher must start 5,000 nodes within 60 s and 20,000 file descriptors, leave none behind, and let two runs share a
machine. The rejected options below were rejected by reasoning and not built.

## No process outlives the launcher

| Option | Verdict |
| --- | --- |
| A signal handler that kills the children | Does not run after SIGKILL |
| Children watch a pipe | A paused child cannot react, and it costs a descriptor per child |
| `PR_SET_PDEATHSIG` between `fork` and `exec` | Needs `unsafe`, and `fork` copies the page tables of millions of rows for every child and every restart |
| The child sets `PR_SET_PDEATHSIG` first in `main`, then checks its parent's id | Chosen. It allows `posix_spawn` |

The signal follows the spawning *thread*, so one dedicated thread spawns every child. The Ctrl-C handler remains, to reap
the children and return status 3. A process test kills a launcher that has a paused child, with both signals.

## Addresses

Asking the kernel for free ports fails twice. The port comes from the ephemeral range, so one of 40,000 outgoing
connections can take it while its node is down, and the genesis needs all addresses before any node binds. Each daemon
therefore gets its own 127.x.y.z address and two fixed ports below the ephemeral range. A run claims its (subnet, port)
pair by listening on the subnet's first address, so the claim ends with the process and needs no lock file.

## Faults

- **Power loss.** The first guess was that SIGKILL suffices, because the WAL syncs every write. The forward history does
  not: its tail is synced only before a snapshot, and the page cache survives a kill. A FUSE or device-mapper disk needs
  privileges, and `cachestat` needs `unsafe` and sees background writeback as a sync. The history writer now records its
  position after each sync, and the fault truncates to it. This trusts the code's account of its own syncs; a forgotten
  sync in the WAL is for the simulator to find.
- **Isolating the ledger.** A pause stops its ticks, which hides the case that matters: deadlines pass while no node can
  register. Firewall rules need privileges. The launcher relays the ledger's connections and stalls them, only in
  scenarios with this fault. Relaying all 40,000 peer connections would exceed the descriptor limit and distort CPU per
  hop, so nodes isolate themselves on an API request.

## Measuring CPU

`/proc/PID/stat` truncates to 10 ms, which is more than an idle node uses in several seconds. The launcher also reads
`schedstat` (nanoseconds, but only of running threads) and takes the greater value.

## Several machines

A load generator needs invoices from receivers on other hosts. Opening every API to the network would need TLS for 5,000
nodes and a connection from each host to each node. Instead a launcher asks the receiver's launcher. The only central
step is a barrier, which also defines time 0, so clocks need no synchronization. A run on one machine is the merge of one
host's records, so both cases share all code. This has been tested only with two hosts on loopback.

## The audit of requested closes

The first mass-close run (20 channels) paid out exactly and still failed promise 6, because the audit knew no legitimate
cause for an operator's close. The run now records the channels that it asked to close. Any other close is still a
violation.
