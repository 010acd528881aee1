# A large hub's restart

**Problem.** A hub with 4,000 peers, killed for 1 s at 4,000 payments a second, had all channels active 7.5 s after its start. Its peers retransmit
their adds as they reconnect, and each waits for its outgoing channel to be verified. Each verified channel then woke every waiting HTLC.

**Change.** The waiting offers have an index by their outgoing channel, and a verified channel wakes only its own. Nothing else that an orphan
awaits changes before the last channel is verified, and that one wakes them all.

Waking all of them once for each cycle was the alternative (reasoned). Peers reconnect over hundreds of cycles, so that stays quadratic.

**Measured.** One run each, with a host daemon, on 32 cores that other work kept busy. 200 of the leaves also had a route around the hub.

| | before | after |
| --- | --- | --- |
| From the start until all channels were active | Not within the 10 s that the launcher waits | 1.9 s |
| Success of the payers with a second route, for each 2 s from the kill | 94, 73, 80 and 76% | 100, 66, 100 and 100% |

The remaining failures are `node_overloaded`: the hub refuses during its burst of reconnections, and a sender does not retry that code.

**Wrong guess.** The campaign's WAL digests were expected to stay equal, and 276 of 4,000 changed. In the two that were read, a needless wake-up had put the same
failure into a release twice. The change also saves a timer, which shifts the schedules. 30,000 fresh seeds had no violation.

**With retries.** `experiment hub-restart`, one run on an idle 32-core EPYC without IFMA, in `--profile quick`, with [the new overload control](overload-control.md): every payment settled, with or without a second route,
and the slowest took 3.9 s. All channels were active after 2.9 s. The 1.9 s above were not repeated on the same machine, so it is not known whether the processor or a change explains the difference.

## Handshakes

The hub's log showed the rest of the time. Its workers started only after 1.0 to 1.5 s, because handshakes do not count as operations. And it adopted 6,500 to 7,000 connections for its 4,000 peers: its own dial
replaced each one that a peer had made meanwhile, and repeated the session.

A node now starts its workers when 500 dials are due. The end that assigns the generations cancels its dial once it has a connection. The other end cannot, because its dial may be the adopted one. The two were not measured apart.

| `experiment hub-restart`, alternating on an idle 32-core EPYC without IFMA | before | after |
| --- | --- | --- |
| All channels active, ms | 3,236; 3,670; 2,503 | 1,231; 1,204; 1,178 |
| Adopted connections | 6,876; 7,006; 6,486 | 4,166; 4,241; 4,304 |
| The slowest payment of the 2 s from the kill, ms | 4,931; 5,245; 3,631 | 2,378; 2,360; 2,539 |
