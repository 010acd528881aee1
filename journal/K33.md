# K33: a force-close from a lost period restarted the node

**Found by** the fault campaign, in seed 120744952 of `2e94297`.

**Cause.** The ledger still had the queued force-close of a process whose disk was lost, and applied it after the next process had verified
the channel. That process took its own unknown signature for a rollback of its memory, and restarted as stale.

**Fix.** A grant drops the node's queued force-closes, but not its responses in a dispute. A disk that has the close submits it again.

**Test.** `queued_force_close_takes_effect_only_if_the_next_process_has_it`, in the simulator. It was not run without the fix.

**Cost.** An operator who loses the disk before the ledger has applied a force-close must repeat it.
