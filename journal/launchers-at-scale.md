# A launcher, a merge and an audit for 1,000 hosts

## The problem

Each launcher kept up to four connections to every other, read all rows into memory (210 bytes each), and passed barriers through the first
host until the end. Any launcher's exit ended the run. The sender's host planned the invoice batches, so the more hosts there were, the smaller the
batches became.

## Invoices

| Option | Verdict |
| --- | --- |
| A pool of connections to each host | 8,000 sockets on each of 1,000 hosts |
| Routing over a grid, with 62 neighbours | One host's fault would delay the payments of others, which is the figure under test |
| UDP | Needs its own retransmission and fragments |
| Deriving invoices at the sender | The receiver chooses the secret and the time, and the run would skip their cost |
| The receiver's host pushes | A hot merchant's batch of 128 goes to 128 hosts |
| The receiver's host creates, the sender's host pulls each half second, over a connection that closes when idle | Chosen |

Only the last was built. Sockets now follow the traffic: a median launcher has 26 descriptors among 1,000 hosts. The price is a handshake for nearly every row in such a
run. An invoice's description names its row, so the receiver's host reports its status alone. That removed the all-pairs exchange at the end, and needs no log in the launcher.
It adds about 11 bytes to each invoice, whose cost was not measured.

## Outlasting a host

After time 0 the hosts need to agree on one thing, that the network has drained, and that stays true once it holds. So there is no election: three
observers each decide it from the hosts' idle periods. Gossip was the other candidate, and needs more code for the same answer.

A restarted launcher needs only time 0 on the wall clock, since the senders have the results under their idempotency keys. It resumes only if
another observer knows its `run_id`. A flag was rejected, because forgetting it once would delete the data.

Each of these hit one of 12 hosts, with 100 nodes, 80 payments/s and both jams. All audits were clean.

| Fault | Recorded as | Honest success |
| --- | --- | ---: |
| The first host is killed, and restarted after 60 s | `kill`, 61.5 s | 92.2% |
| It is paused for 60 s | `isolate`, 60.2 s | 93.2% |
| Its packets are dropped for 60 s, in a network namespace | `isolate`, 60.6 s | 93.1% |
| It never returns | `kill`, to the end | 89.8% |
| Another host is killed for 60 s, with host daemons and relays | `kill`, 61.5 s | 76.4%, and promise 5 missed: its endpoints' rows count as failures |

A wrong guess: that a lost host's HTLCs would resolve within the drain. They were still there after 15,000 ticks, because an owed HTLC waits four days for its
force-close. The drain and the audit now accept HTLCs in the channels to a lost host, and nowhere else.

An observed silence excuses late failures and takes its host out of the healthy routes, so a false one flatters a run. The first run with 1,000 launchers on
4 cores had 5,256 of them, and drained in 215 s. Before that, one had not become ready: polls of the nodes every 50 ms had probably starved the ledger.

| Change, on 1,000 launchers | Result |
| --- | --- |
| Readiness polls slow down with the wait, and the replicas' hosts have a higher priority | Ready after 63 s |
| Reports on a thread of their own, reports and drain polls once a second, and no WAL count in the test for idleness | 9 silences, and a drain of 11.5 s |

The changes of each row were not measured apart. A launcher that gets no CPU for 4 s still counts as a fault, and the report says so.

## The merge and the audit

Measured on synthetic records of `global`: 4.6 million rows, 1,000 hosts, and 4,000 nodes with late failures.

| | time | peak memory |
| --- | ---: | ---: |
| Rows in memory, and one pass over them for each node with late failures | 108 s | 1,290 MB |
| Rows in temporary files, exact histograms, and one such pass | 34 s | 340 MB |

`report.json` had the same figures. Much of the remaining time decodes the temporary files, once for each of about 15 passes. Sharing passes would shorten it,
at the price of checks that are no longer separate. A run on one machine keeps its rows in memory, as it needs them to play.

## A host that fails before time 0

| Option | Verdict |
| --- | --- |
| Start after a timeout, whatever is ready | The neighbours of a broken host never drain, and the audit blames them |
| Each host exits when its channels stay inactive | One unreachable host takes its 80 neighbours with it |
| Each host names the hosts of its inactive peers, and the first host excludes a greedy vertex cover | Chosen |
| Barriers through all three observers | It would survive the first host too. But a new ledger needs every replica in any case, so four machines stay essential instead of three |

With 200 launchers, of which one never started and one was killed during the launch, the audit was clean and all payments with a healthy route settled.

The records of `global` exceed what can be copied from a cluster, so each launcher uploads them to the first observer. Nodes were placed by their channel count, which gave the
hot sender, with 61 channels, a full machine's other nodes. They are now placed by the estimate that already set their priorities.

A silence of over 4 s counted as a fault, so an overloaded launcher excused its nodes' late failures. A paused machine cannot be told from that by its reports, but the
operator knows what was paused: hence `--faulty-hosts`. A restart and a loss still count by themselves.

Two older reports were examined. A drain of 45 to 55 s while invoices expired had ended with the removal of the WAL count from the test for idleness: with 3,750 such invoices it takes 0.4 s.
An audit that failed at 4,000 nodes with `--drain-timeout-ms 8000` left no record, and did not recur on 300 overloaded nodes, which drained in 5.0 and 6.0 s. Holds last up to 5 s and their
deadlines 4 s longer, so the timeout itself is the likely cause.
