# Worker threads that follow the load

## Problem

A node chose its threads at its start, one for each 100 channels. A merchant with ten channels therefore stayed on one thread and received
8,776 payments a second, where workers gave 19,781. An idle node with 800 channels had ten threads for nothing.

## Options

| option | verdict |
| --- | --- |
| Always start workers | Not built. Every message of a small node would cross threads twice |
| Start them once, and keep them | Not built. One burst would leave a small node with that cost, and with the threads |
| Keep the tasks on the driver's thread, and share only the public-key work | Not built. System calls, encryption and JSON would stay serial, and those are most of a receiver's work |
| Register each socket again with the workers' runtime | Not built. hyper owns its socket and its timers, and a peer's task holds messages across its awaits |
| **The workers only poll tasks. Sockets and timers stay with the driver's runtime** | Kept. A task moves between any two polls, in both directions, and the threads can exit |

The price is that the driver's thread notices a readable socket, which it does between two cycles. A saturated hub on three cores forwarded 60,770 and 74,963 payments a second,
against 69,866 and 78,942 with a runtime of the workers' own, beside other work and with the start of the threads inside the run.

The signal is the CPU time of the process, not its input rate. The same rate needs four times as much CPU time on one machine as on another, and a node on a
saturated machine, where threads would only add wake-ups, rarely gets half a core. Below 1,000 operations a second the node does not even read that clock.

A node with workers ignores `batch_interval_ms`, because the pause would stall its workers too. The launcher no longer sizes the workers.

## Result

`experiment busy-receiver --duration-ms 4000` on 8 cores with IFMA, beside other work, one run each:

| options | goodput of 20,000 | p99 | p99 of its forwards |
| --- | ---: | ---: | ---: |
| none | 19,822 | 93 ms | 118 ms |
| `--no-host-daemon --node-setting batch_interval_ms=0` | 19,959 | 23 ms | 24 ms |
