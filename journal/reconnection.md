# Reconnecting after a silent cut

**Problem.** After a machine was cut off for 15 s, its channels stayed unusable for about 14 s more. TCP doubles its
retransmission timeout, so a connection resumes up to the outage's length after its end. A new connection has the same
fault in its SYN, and the node added its own backoff of up to 5 s between dials.

## Design

- A peer connection has a `TCP_USER_TIMEOUT` of 2.5 s, which ends it before the retransmissions are a second apart. Linux
  applies it to a full receive window too, so a peer that reads nothing for that long while data waits is also replaced.
  Reestablishing loses nothing.
- A dial keeps its first socket, for long round trips, and tries a new one every 400 ms. The ledger client gets this from
  the transport. Repeating whole handshakes was rejected, because a paused or overloaded peer would receive all of them.
- Dials that get no answer, or `unreachable`, do not back off for the first ten minutes. Refused dials still do: that peer's
  process is down, and dials when it starts.

The ledger connection has no `TCP_USER_TIMEOUT`, because backpressure from a busy ledger would make the node send its
force-closes again and again. The client's response timeout replaces that connection 4 to 8 s into a cut.

## Measurements

`CUT_MS=15000 cargo test --test process partition -- --ignored --nocapture`, as root: three nodes and a ledger in a network
namespace that drops every packet. A debug build on 2 cores with a load average of about 10. Times are from the end of the
cut until a two-hop payment has settled, and until a channel has opened. One figure per run.

| version | cut | payment | ledger |
| --- | --- | --- | --- |
| 0.1.0, release build | 15 s | 12.9 s | 2.1 s |
| this design | 15.0, 15.2, 15.4 s | 0.20, 0.31, 0.20 s | 0.21, 0.37, 0.15 s |
| this design | 3 s | 0.49, 0.44 s | 0.06, 0.08 s |
| this design | 6 s | 1.03, 1.03 s | 1.34, 1.15 s |

The 6 s cut misses the target of 1 s. It ends before the ledger client's response timeout, so that connection still waits
for its retransmission. The three changes were not measured apart.
