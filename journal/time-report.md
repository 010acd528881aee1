# Measuring where a run's time goes

## Problem

The report had latencies and CPU time, but could not say why a payment was slow. Scripts beside the launcher sampled the machines, and had
to summarize on each host, because the hosts' records were too large to copy: 23 MB after gzip for 212,000 rows.

## Options for splitting a latency

| Option | Result |
| --- | --- |
| Timestamps in messages | Rejected unbuilt: it changes the wire, and shows a sampled payment to its peers |
| Sample by the lock, which every hop already has | Chosen. The sender cannot know at the request whether its attempt will be sampled, so it keeps the start of each pending payment, and links the two when the fulfill shows the preimage |
| Write steps to a file | Rejected unbuilt: a write on the driver could stall exactly the sampled payments. Steps stay in memory, and a restart loses them |
| Sort all hosts' events by time | Rejected unbuilt: it needs clocks that agree within a millisecond. Following each output to the input that it causes needs none, since each link is crossed equally often in both directions |

A hosted node sleeps through its write, so the host daemon publishes that write's start and end in the shared header. A node that reads TCP
late would count its run queue as network, so it asks `TCP_INFO` for the age of the data.

## Cost

The first version read the thread's CPU clock in every cycle. I guessed 0.3 µs for that call. It took 1% of a hop.

| Version | `perf`, with a host daemon | `perf`, over TCP | CPU per hop in three alternating runs |
| --- | ---: | ---: | --- |
| No tracing | | | 606, 604, 600 µs |
| CPU clock in every cycle, `TCP_INFO` at every read | about 1.5% | about 1.6% | 614, 602, 616 µs |
| CPU clock in a quarter of the cycles, `TCP_INFO` only for messages that can start a step | 0.9% | 1.0% | Not run |

`perf` summed the tracer's functions and their system calls in a 200-node mission on 4 shared cores, with one in 8 HTLCs sampled. The
alternating runs had 1,800 nodes on a 32-core EPYC, with up to 13% stolen time. The mean of the computing part was 3.5 ms with every cycle and 3.8 ms with a
quarter; over TCP, 4.9 and 5.0 ms.

## A host's record

Each row's payment hash was stored twice, once for each end, and hashes do not compress. Prefixes short enough to help would collide at
a busy receiver, and a false match is a false audit result. The sender's host now asks the receiver's host for each status, and stores rows by column.
At 212,000 rows the record fell from 91 to 49 MB, and from 23.1 to 8.6 MB after gzip. A row takes 15 bytes, or 5 after gzip. Most of the rest is traces, whose
size does not grow with the rows.

## First results

These are the three runs of 1,800 nodes, with 7,040 payments a second. Times are milliseconds, for the typical payment and the slowest 1%.

| Stolen time | Latency | Computing | Disk | Waiting for a write to start | Waiting for a node to run |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 0% | 62; 114 | 4.6; 8.8 | 5.4; 8.0 | 11; 16 | 40; 79 |
| 7% | 87; 177 | 5.5; 9.8 | 14; 28 | 16; 34 | 49; 102 |
| 13% | 113; 224 | 6.0; 9.7 | 22; 37 | 24; 48 | 58; 122 |

Over half of the latency is the wait for a node's next cycle, while a quarter of the cores idle. The run queue explains only 0.6 to 1.6 ms for each hop, so the rest is
probably the host daemon's interval between wake-ups. A receiver has `settled` 561 to 576 ms after its sender at p99.

The split also showed that a simulated delay between regions starts when the host daemon collects a frame, and so overlaps the write that should precede it.
