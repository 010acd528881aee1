# K5: memory grows by 125 bytes per settled payment

**Found by** the mission of 30 minutes in [the result archive's entry](result-archive.md). **Partly fixed.**

**Method.** A preloaded library sampled each node's live allocations with their stacks, and read `mallinfo2`, every 30 s. These are MiB for
100 nodes of a release build of `86c93d4`, under the mission's jams and 2,000 payments/s:

| | 90 s | 210 s | with the fix: 90 s | 210 s |
| --- | --- | --- | --- | --- |
| Anonymous resident memory | 284.4 | 334.6 | 248.0 | 264.6 |
| Freed, and kept by glibc | 110.7 | 149.3 | 62.3 | 65.5 |
| Live | 105.5 | 118.4 | 105.7 | 118.4 |
| Of that, settle logs | 19.3 | 25.2 | 18.9 | 24.1 |

**Cause.** None of the largest allocation sites is unbounded. Three quarters of the growth was freed memory. glibc raises its mmap threshold to the largest buffer that
was ever freed, so later large buffers come from the heap and fragment it. The largest live part is the settle logs, which are bounded and fill slowly.

**Fix.** A node pins the threshold at its initial 128 KiB. The figures "with the fix" set the same parameter through `GLIBC_TUNABLES`.
One run each of `experiment steady-load --host-daemon --duration-ms 235000`:

| nodes, payments/s | MiB per node | bytes per payment in the last third, limit 31 | CPU per hop, µs |
| --- | --- | --- | --- |
| 40, 3,000 | 7.06 to 5.73 | 53.8 to 27.8 | 320 to 326 |
| 200, 5,000 | 5.73 to 4.78 | 145.8 to 122.5 | 392 to 392 |

With 20 nodes, whose bounds are reached in a minute, memory stayed between 98 and 102 MiB for 420,000 payments, even without the fix.

**Remainder.** Level memory is not shown for 200 nodes. That run was overloaded, and its settle logs and shared rings were still filling.
The mission of 30 minutes was not repeated.

**Test.** `buffer_is_mapped_after_a_larger_one_was_freed`, which fails without the call of `pin_mmap_threshold`.
