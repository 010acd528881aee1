# K294: `settle` refused the incoming leg of a paid swap

**Found by** a model tester, on real processes.

**Symptom.** A provider paid the outgoing leg from another node, and called `settle` just before the incoming leg's expiry. It got 409, and the invoice settled five ticks later.

**Cause.** The node knew only its own payments, and took a request that was too late for its own registration as final.

**Fix.** For an invoice that was made from a hash, it asks the registry and answers 503. The repeat gets 200 if the lock was registered in time, and 409 once the HTLC has
expired. The preimage is still not revealed. A margin in `max_expiry_tick` was rejected, since a slow application would meet the same ticks.

**Test.** `late_settle_command_is_refused_for_good_only_if_the_lock_is_unregistered` in the simulator. `swap_leg_that_is_owed_is_never_released` required the wrong 409, and now
requires 503.

**Cost.** A 409 for such an invoice comes up to four ticks later, and needs the ledger or the payer's removal.
