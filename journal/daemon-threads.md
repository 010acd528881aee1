# The daemon's threads, timer and reconnection

**Problem.** One program must be both one of 5,000 nearly idle processes on a machine, where each wake-up and page
counts, and a hub that is limited by cryptography. Channels must be usable within 1 s after an outage.

## Threads

There is one code path. The driver task owns the switch and the WAL on the main thread. Connection and API tasks are
spawned on a runtime handle, which is the same single-threaded runtime for a small node and a worker pool for a hub.
The WAL write blocks the driver in both cases: what arrives meanwhile forms the next batch, which gives group commit
with no timer and no second thread to wake.

Measured with `strace -c` on a forwarder, for 20 payments 400 ms apart, so that nothing is batched (two ledger
heartbeats included):

| Call | Count | Per forward | Minimum for the protocol |
| --- | --: | --: | --: |
| `pwritev2` (durable) | 41 | 2 | 2 |
| `sendto`, `recvfrom` | 63 each | 3 each | 3 each |
| `epoll_wait` | 86 | 4 | 3, and 1 for the delayed settle |
| `timerfd_settime` | 79 | 4 | 1 |

No other call occurs. Leaving the timer armed when the deadline moves later would save `timerfd_settime` calls and add
a wake-up, which costs more. A node with 16 connected peers has one thread and 1.7 MiB of private memory (dev build).

Rejected from reading tokio's source, without a measurement:

- A tokio `Sleep` as the timer. Its wheel wakes once for each level that a deadline passes through, and an earlier
  deadline writes to an eventfd.
- A tokio channel for each connection. It allocates a block of 32 messages at creation, several KiB for each peer.
- Writing to sockets from the driver. It saves a task switch but needs a second path for hubs. The driver instead yields
  once before a write if fulfills are waiting.

The default of one worker for each 100 channels is a guess that keeps all but the largest hubs on one thread. It has not
been compared with other ratios.

## Reconnection

If only one end dials, the 1 s bound needs a redial at least every second from every peer of a dead hub. Here the node
that returns dials all its peers at once, so the others can back off to 5 s.

Simultaneous dials then are the normal case. "Keep the connection that the lower id dialled" cannot replace a dead
connection of that kind when the higher id returns, and "keep the newest" lets the two ends see different orders and
close both. So the lower id decides: it adopts every new connection and sends a generation number on it, and the other
end follows the highest number. The cost is an occasional second reestablishment.

Time from a node's return until all its 16 channels are active at both ends and a payment through it has settled, after
outages of 0.3, 2 and 12 s (dev build, 2 cores at a load average of 8, polling included):

| Outage | Times, ms |
| --- | --- |
| Kill | 381, 416, 436 |
| Pause | 152, 179, 157 |
| Isolation | 260, 260, 428 |

A network partition that neither process notices is different: traffic resumes at TCP's next retransmission or the next
redial, which can take longer than 1 s.

## Wrong guesses

hyper's `max_buf_size` is not a limit on headers: a request just over it was parsed, because the buffer can be filled
beyond that size in one read. The limit test found it, and `max_header_size` is exact.
