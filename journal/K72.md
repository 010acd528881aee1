# K72: a swap's outgoing leg is paid after both legs have expired

**Found by** a model tester, on real processes.

**Symptom.** A paused provider read the fulfill after both expiries, paid, and lost the amount.

**Cause.** A sender paid at any fulfill. That is right for a plain payment, but nothing tied it to the incoming leg.

**Fix.** The outgoing leg registers its preimage, with its own expiry as the deadline, and is paid only if it is owed. The same registration makes the incoming
leg owed, so no clock of the node decides. From the stored fulfill on, the leg ignores a release: a restarted forwarder can release while the claim is
under way, and the provider would keep both amounts.

The initiator still pays directly. The first design recognized it by the order of the expiries, which also matches a provider's overlong leg in stored
data. It is now recognized by having revealed the preimage.

**Test.** `fulfill_that_is_read_after_both_expiries_pays_neither_leg` and `release_after_the_fulfill_does_not_leave_both_amounts_with_the_provider` in
`crates/sim/tests/sim/swaps.rs`.

**Cost.** Each swap needs the ledger, a tick, a registration's fee and its permanent record. A second payer of the same plain lock is charged more easily, since
the lock is now always registered.
