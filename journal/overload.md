# Overload

Measured with `sablewire experiment overload`: 40 nodes on two cores, one run per design.

## Forwarders refuse

The first design had a node refuse when its input queue stayed long. It collapsed. Goodput peaked at 3,188/s and fell to
1,626/s at an offered 4,556/s, with a median latency of 5.6 s. Three hubs failed 447 HTLCs after their expiry, which violates
promise 2.

Two wrong assumptions. The backlog was in the sockets of the hubs, which the scheduler gives no more time than a leaf, and
not in the queue that the rule measured. And a refusal saves little: the hub has already verified the proof and peeled the
onion, and must still sign a release and write.

## Senders limit their payments in flight

A sender sees the delay of the whole route and can refuse for free. It now keeps a window that shrinks by a quarter every
500 ms while most payments are slow, and grows with each fast one. Together with a default expiry of at least 6 s, which was
changed at the same time:

| offered per second | goodput | median latency | p99 |
| ---: | ---: | ---: | ---: |
| 2,025 | 1,943 | 217 ms | 919 ms |
| 3,038 | 2,949 | 271 ms | 985 ms |
| 4,556 | 3,056 | 738 ms | 3,854 ms |
| 6,111 | 2,848 | 841 ms | 2,739 ms |

Every audit was clean. The cost is that 1.6% of the payments were refused at 2,025/s, where the first design settled all.

A fixed window was rejected on paper, because no one value suits a wallet and a hub. Payments with a hold or a given route do
not count, so that a receiver that announces a hold cannot shrink the window.

## Still open

A second run, with seed 31, held 3,031/s at an offered 4,556/s but fell to 1,829/s at 6,062/s, 60% of the peak, with a median
latency of 8 s. Its audit was clean. A guess that we have not tested: the window opens without a limit and learns only from
settled payments, so a sudden doubling builds a backlog before any sender reacts, and the limit then lapses after 4 s without
a sample. The age of the payments in flight would be an earlier signal.
