# Fault tests of the pipelined ledger and its relays

A model tester that wrote none of the code read it, and ran it on six busy cores of one machine.

## Runs

| run | result |
| --- | --- |
| `checks/promises --relay --ledger-replicas 3`, all five scenarios, seed 1 | Passed |
| The same with seed 2 | `resumption` failed once, at 11.3 s. Two neighbours had taken over together, and the logs show one channel reconnecting after exactly a handshake timeout. A directed test reproduces that with a dial to an outdated address |
| Seed 2 after the fix of those dials | Passed. The race depends on scheduling, so the directed test is the evidence for the fix |
| Four clients with 10,000 claims/s at 25 ms ticks, on one and on three replicas, 16 runs | 25 kills within 8 ms of a write to the unused WAL file, and 40 pauses of one or two replicas. None of 4.2 million confirmed registrations was lost or moved, and no expiry statement was contradicted. The kills were SIGKILL, so no write was torn. The driver is not in the repository |

## Defects found by reading

Each has a test that failed before its fix.

| defect | fix |
| --- | --- |
| The last 37% of a burst of unfunded requests preceded any new claim | [Weighted fair queueing](ledger-sequencer.md#sharing-the-thread) |
| A node that was funded during its session kept the share of an unfunded one | Each batch reads the state |
| A session alone could authorize a transfer, although a memory snapshot repeats its nonces | Transactions that move funds need their signature |
| A claim that bypassed a relay waited for a confirmation by the replicas | The session is read before its acceptance |
| The graph file accepted damage to 1,386 of 1,544 bytes | A checksum, which its writer verifies at its start |

## What remains

- After a return to a memory snapshot, a relay could still forge that session's claims, settings and other unsigned requests. This is reasoned, not demonstrated.
- A node does not verify the checksum of a shared `graph_file`, since that would read every page in every process.
- A node that is funded during its session can still be evicted as an unfunded one, once.
- The promise check has no hostile relay and no partition between replicas. Only the crates' tests have those.

## The forgery after a memory snapshot (K347)

Three AES-GCM frames with one nonce combine by XOR into a fourth valid one, which a test now shows on a peer connection.

| option | verdict |
| --- | --- |
| A signature on every request | A funded identity could fill the signature pool for free, and the relay could still read the frames |
| A random nonce in each frame | It changes the framing, and the Noise library takes only 64 bits |
| AES-GCM-SIV on all connections | It derives a key for each frame, which every hop would pay for. Not measured |
| AES-GCM-SIV where the responder is the ledger | Chosen. Both ends know that from the network id, and nonce 0 stays AES-GCM, so a dial to the wrong server keeps its clear error |

Peer connections [got the same cipher](transport.md#repeated-nonces) once its cost was measured.

`checks/promises --hostile-relay --ledger-replicas 3` then passed all five scenarios with seed 1. In `faults`, each of its eight actions hit each direction four or five times.
Its author also wrote that fix.
