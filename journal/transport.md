# Transport

**Problem.** 40,000 channels mean 80,000 connection ends, set up within seconds, in nodes that may use 4 MiB when idle.
Node ids are Ed25519 keys, and Noise authenticates X25519 keys.

| option | public-key operations per end | verdict |
| --- | --- | --- |
| `XX` with a signed static key | key generation, 3 exchanges, 1 verification | More work, and one more long-lived key |
| `XK` with the onion key from the graph | key generation, 3 exchanges | The responder could not identify a node that is not yet in its graph |
| `NN`, then a signature over the handshake hash and the role | key generation, 1 exchange, 1 signature, 1 verification | Chosen. It needs only the `Keyring` interface |

The options were compared by counting operations; only the last was built.

**Buffers.** One 64 KiB frame buffer per direction would take 10 GiB at this scale. The reader uses the stack and keeps only
an incomplete frame or message; the writer frees its queue when it is flushed. The price is an allocation per read and two
per write. A process with 5,000 clients, each with its own keys and task, had 31 MB resident, so about 6 KB each at most.

**Rebinding.** `SO_REUSEADDR` on the listener is not enough with thousands of processes on one host: while a node is down,
the kernel can give its port to another process's outgoing connection. Outgoing sockets therefore set the option too.

## Full listeners

The node and the ledger each had an accept loop with a semaphore, so idle sockets or free keypairs could hold every
slot. They now share `ConnectionTable`. The alternatives were rejected by reasoning.

| option | problem |
| --- | --- |
| A limit per source address | A test network connects 5,000 nodes from one address |
| A fixed share for authenticated clients | Every client starts unauthenticated, so the other share is the target |
| Evict the oldest unprotected connection at once | When a hub restarts, its peers' handshakes evict each other |
| Evict it once it is 1 s old | Chosen. The node's handshake limit rose from 128 to 512, so that a full backlog of 4,096 drains in 8 s, within the 10 s handshake timeout |

## A port that could not be bound again

`ports_of_both_connection_ends_can_be_rebound` failed in 5 of 2,400 runs beside other networks. Each time the random loopback source was 127.0.0.1, and `ss` showed
another program's socket in `TIME-WAIT` on the same port, to another address. The kernel shares a port among connections with different destinations, and one socket
without `SO_REUSEADDR` then blocks a `bind`. Only this project's dials, which all set it, use the other loopback addresses. The source is now one of those, and the test is unchanged.

## Repeated nonces

A process that returns to a memory snapshot repeats the nonces of its connections. Under AES-GCM, whoever has recorded both runs can read the XOR of their frames, and forge
whatever a peer need not sign: acknowledgements, notices, failures and tags. Every release had that, and no known issue named it. K25 is about what the resumed process does, not about a third party.

Sessions with the ledger [had AES-GCM-SIV](ledger-fault-tests.md#the-forgery-after-a-memory-snapshot-k347), and the guess was that it costs too much for every hop. These are nanoseconds to seal and open one frame with
`aws-lc-rs`, the best of 20 runs of 5,000 on one core of a busy Xeon. "Cold" draws each key from 200,000.

| bytes | AES-GCM | AES-GCM-SIV | AES-GCM, cold | AES-GCM-SIV, cold |
| ---: | ---: | ---: | ---: | ---: |
| 40 | 207 | 395 | 794 | 923 |
| 200 | 204 | 506 | 832 | 1,050 |
| 1,150 | 430 | 1,086 | 1,041 | 1,696 |

That predicts 1 µs more for a hop, and the prediction was wrong too. Two pairs of simultaneous runs of `mission` with 150 nodes and a host daemon, on four shared cores, were sampled with `perf`. The functions of the cipher and of `snow`
took 17.7 and 17.0 µs of a hop with AES-GCM in a release build, and 14.1 and about 14.5 µs with AES-GCM-SIV in the profile `quick`. A likely cause is that a node wakes with cold caches, and the AVX-512 code of AES-GCM is large.
The main figure was not measured. All connections now have AES-GCM-SIV, and the rule about the responder is gone.
