# K214: a refusal for the incoming channel excluded the outgoing one

**Found by** a model tester, on real processes (`core/incoming_refusal_excludes_wrong_channel.py`).

**Symptom.** Payments failed after one attempt, although another channel or peer led to the same forwarder.

**Cause.** A closing incoming channel and the limits on an incoming peer had the failure codes of the outgoing channel.

**Fix.** They have two codes of their own, and the sender excludes and penalizes the hop into the forwarder. Users still see `unknown_channel`
and `channel_congested`.

Most refusals by the admission policy depend on both peers, so either detour can succeed. They have a third code. The sender first avoids the outgoing channel, whose resources
are scarce. If no route remains, it allows that again and avoids the incoming one. A restart of the sender forgets this second choice.

**Tests.** `refusal_for_the_incoming_peer_is_retried_through_another_peer` and
`refusal_for_a_closing_incoming_channel_is_retried_on_a_parallel_one` in the simulator, and `policy_refusal_for_a_pair_is_retried_through_another_peer`. Each fails without its fix.

**Cost.** Three failure codes in wire version 4. A payment into a jam can pay for an attempt through each peer of the refusing node, within its limits.
