# K275: a payment over an undone channel was `failed`, and its receiver was then paid

**Found by** a model tester, on real processes. It was a regression of K268's fix.

**Symptom.** After `--allow-data-loss` had undone the open of a route's first channel, the sender reported `failed` at once. The receiver then
settled its hold, and the forwarder paid it. An undone middle channel had the same effect.

**Cause.** Closing the channel failed each outgoing HTLC, although later hops still had HTLCs with its lock.

**Fix.** Such an HTLC is treated like one that a rebuild loses. An own payment of several hops gets `outcome_unknown`, and is not retried.
A forward keeps its incoming HTLC until the outgoing expiry, and follows the registry. A payment of one hop still fails, since nothing can pay it.

**Test.** `payment_whose_first_channel_is_undone_fails_only_without_a_forwarder` and `forward_into_an_undone_channel_waits_for_the_registry`,
in the simulator. Both fail without the fix.
The holds of the process test `undone_channel_is_closed_and_its_payment_fails` are now 5 s, because its forward waits for the expiry.

**Cost.** A forward into an undone channel fails only at its expiry.

**A second form.** A forwarder that had also lost its disk knew neither the circuit nor the channel, and released the incoming HTLC early. On a ledger that has accepted a loss,
an incoming orphan now waits until its expiry. `lost_forward_into_an_undone_channel_waits_for_the_registry` fails without that.
