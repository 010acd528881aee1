# Baseline

The tag `baseline` is commit `f07dbfd257c8`, the first that runs the whole job. Later versions are timed against it.

Hardware: a 32-core AMD EPYC virtual machine with one virtual disk. Real processes, sockets, signatures and synchronous
writes. The two commits ran alternately, three times each; the cells list the runs in order.

```sh
sablewire generate mission --nodes 500 --seed 11 --output-directory s \
    --warmup-ms 2000 --baseline-ms 3000 --attack-ms 7000 --recovery-ms 0 --slow-jam-ticks 240
sablewire run s --output-directory o
sablewire generate peacetime --nodes 40 --rate 1000 --seed 11 --warmup-ms 1000 --baseline-ms 5000 --output-directory t
taskset -c 2,3 sablewire run t --output-directory p
```

| figure | `baseline` | `61befa6` |
| --- | --- | --- |
| 500 nodes: honest payments settled per second under attack, all that were offered | 1,961 | 1,961 |
| 500 nodes: p99 under attack, ms | 27, 29, 66 | 25, 41, 25 |
| 500 nodes: CPU per hop, µs | 852, 864, 889 | 848, 875, 849 |
| 500 nodes: private memory per node, MiB | 1.3 | 1.3 |
| 40 nodes on 2 cores: p99, ms | 18, 22, 24 | 23, 26, 20 |
| 40 nodes on 2 cores: CPU per hop, µs | 476, 489, 475 | 509, 507, 478 |
| unbatched sum of unit costs, µs | 409, 428, 426 | 424, 469, 395 |

`61befa6` is no faster. Its only speed change, faster verification, is lost in the noise, and on 2 cores two of its three runs
are slower than any of the baseline's.
