# K73: a provider that crashes after paying loses its incoming leg

**Found by** a model tester, on real processes.

**Symptom.** The provider paid, crashed before its application called `settle`, and returned after the incoming expiry.

**Cause.** Only the provider could make the incoming leg owed, and only after it had paid. The campaign's checker excused any outage of the provider.

**Fix.** The registration now precedes the payment ([K72](K72.md)), and the node fulfills the incoming leg in the record that pays the outgoing one.
This also covers a disk that is lost after the payment (K29).

**Test.** `provider_that_fails_after_paying_is_paid` in `crates/sim/tests/sim/swaps.rs`. The checker has no exception for an outage any more, and also rejects a
provider that keeps both amounts. The campaign's swaps have raised deltas, both kinds of lock, cancellations and long outages, and the completed ones are counted.

**Cost.** The provider's invoice becomes `settled` without a call of `settle`.
