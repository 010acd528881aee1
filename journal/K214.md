# K214: a refusal for the incoming channel excluded the outgoing one

**Found by** a model tester, on real processes (`core/incoming_refusal_excludes_wrong_channel.py`).

**Symptom.** Payments failed after one attempt, although another channel or peer led to the same forwarder.

**Cause.** A closing incoming channel and the limits on an incoming peer had the failure codes of the outgoing channel.

**Fix.** They have two codes of their own, and the sender excludes and penalizes the hop into the forwarder. Users still see `unknown_channel`
and `channel_congested`. A refusal by the admission policy still counts against the outgoing channel, whose resources are scarce.

**Tests.** `refusal_for_the_incoming_peer_is_retried_through_another_peer` and
`refusal_for_a_closing_incoming_channel_is_retried_on_a_parallel_one` in the simulator. Both fail without the fix.

**Cost.** Two failure codes in wire version 4.
