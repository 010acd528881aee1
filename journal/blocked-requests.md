# Logs, clients and dials that blocked a node

**Problem.** One resource could stop a node's payments or its operator's requests. Each case is now a process test, which fails
on `c55bb2d`.

| case | before | test |
| --- | --- | --- |
| stderr is a full pipe | The node never opened its API. A running one would stop at its next line, SIGTERM's included | `daemons_work_and_stop_while_their_stderr_is_a_full_pipe` |
| 644 requests wait for a held payment | `getinfo` had no answer after 60 s | `requests_that_wait_leave_connections_for_those_that_do_not` |
| 70 peers accept TCP and stay silent, with 128 descriptors | The API's `accept` failed with `EMFILE` | `dials_to_silent_peers_leave_descriptors_for_the_api` |

## Logs

| option | result |
| --- | --- |
| A queue of 1 MiB, and a thread that ends after 1 s without lines | Chosen. An idle node has one thread, as before |
| `tracing-appender` 0.2.6 | Read, not built. If its queue is full at the exit, its guard calls `println!`, which blocks when stdout is the same pipe. It also keeps a thread in each of thousands of processes |
| `O_NONBLOCK` on stderr | The flag is shared with every process that has the pipe or the terminal, and does nothing for a file on a stalled disk |
| `poll` before each write | Another process can fill a shared pipe between the two calls |

The last error and a panic's message take the same queue. Otherwise a failed node would hang in place of its exit. The ledger's
two lines on stdout are written on a thread. The cost is that a SIGKILL can lose a line that was logged just before it.

## API connections

A reserve for the admin token existed, but the waiting requests had that token. A reserve by kind of request cannot be decided at
`accept`, so 32 further connections are accepted, answer one request and close. They refuse a wait at once. Letting them wait,
and evicting them, needs no new error, but drains a backlog at only 32 connections a second.

The first version refused at once, and broke `operator_commands`, whose 998 simultaneous channel opens used to queue in the
backlog. A connection now waits 250 ms for a permit. Once such a wait has timed out, none waits for 1 s, so the backlog drains.

A half-closed connection now returns its permits. Otherwise 512 abandoned waits would have refused new ones until TCP's keepalive noticed.

The driver ran up to 128 calls in a cycle, each of which could list every channel or HTLC. Two such calls may now be outstanding. This
was found by reading.

## Descriptors

The kernel assigns the lowest free descriptor, so a peer's socket with a number above a ceiling proves that few remain, and is
closed. That bounds dials, handshakes and established connections together without a permit in each. The opposite, moving peers'
sockets above a floor, would grow the kernel's table in every process with the limit. Dials also have a semaphore, or silent peers
would fill the range and exclude those that dial in.

## Alerts during a pause

A paused peer's channel fills within milliseconds, and its timeout is 2 s, so asking whether it is offline comes too late. The
difference from a jam is that its adds are unacknowledged. A burst of refusals now becomes an alert only when the oldest
unacknowledged add is acknowledged within 1 s. A peer that jams by silence raises no alert, but its channel shows as offline.
