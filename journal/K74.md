# K74: a counterparty selects an attempt lock for a swap's outgoing leg

**Found by** a model tester, on real processes.

**Symptom.** The payee issued an ordinary invoice. Its registration made the outgoing leg owed, and not the incoming one.

**Cause.** The payment took its kind of lock from the payee's invoice, and every swap guard tested for a plain lock.

**Fix.** A leg is recognized by its hash, and always gets a plain lock. Receivers already accept one for any invoice, so the swap completes, where the first
design refused it. For an attempt lock that is already in flight, the node registers both openings at the fulfill.

**Test.** `outgoing_leg_has_a_plain_lock_whatever_its_invoice_requests` in `crates/sim/tests/sim/swaps.rs`.

**Cost.** None for new legs. An attempt lock that is already in flight still needs the provider to learn the preimage before the incoming expiry.
