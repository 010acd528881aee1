# Removing the causes of the remaining limits: a withdrawn attempt

[recovery-causes.patch](recovery-causes.patch) holds two consecutive changes that build the designs of
[remaining-exceptions.md](remaining-exceptions.md): a clock step counts as a start, an invoice carries a ledger tick, a restored copy
withdraws an unsynced decision, a detachment has a tag, and a peer lists the settles of a closed channel. The first passed 6,000
schedules, and was then reverted for these reasons.

- `experiment random-faults --duration-ms 100000 --count 700 --seed 5` failed its audit, with or without a host daemon. About 37 payments
  ended as `outcome_unknown`, in the sampled rows 13 to 32 s after their sender's restore. Those receivers had just restarted, around an
  outage of the ledger. We infer that a receiver without a heartbeat writes tick 0, which precedes every lost period.
- The tests of the format 2 and 3 fixtures failed. An invoice of an earlier release also has tick 0. Two audit tests and one clock test failed too.
- An independent review found two new losses: a memory snapshot that resumes before its clock steps had lost its guard, and a swap's leg
  that was overpaid by 1 msat could not be settled after a restore. A restored copy could also discard a sent `settleinvoice`, withdrawing
  a settle by its hash dropped those of forwards, and nothing bounded an invoice's tick. It asked for six narrower checker exceptions.

The second change is unfinished work on those findings.
