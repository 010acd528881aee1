# K76: a preemption counted as a step of the wall clock

**Found by** a model reviewer, from the code. It was not seen on real processes.

**Symptom.** A process that has seen a clock step lets a peer's withheld signatures restart it without the limit of three times.

**Cause.** The node read the monotonic clock and then the wall clock. A preemption of 100 ms between the two looked like a step.

**Fix.** It reads the monotonic clock again, and repeats the reading if 10 ms have passed.

**Test.** `preemption_does_not_separate_the_clocks` in `sablewire-node`. It calls the function that the fix adds, so it was not run on the
earlier code.

**Cost.** One more `clock_gettime` for each cycle.
