# K12: `realistic-links` misses promise 5 on a busy machine

**Found by** a run in [payment flow](payment-flow.md), which kept 67%. **Diagnosed; the code is unchanged.**

`experiment realistic-links --rate 32` ran on one core, with a release build of `86c93d4`. From about the start of the attack phase,
30 busy loops shared that core.

| nodes | nice value of the loops | victims' success kept |
| --- | --- | --- |
| The launcher's choice: a host daemon, and nice values of up to 12 | No loops | 101.2% |
| The same | 0 | 65.5%, 44.7% |
| The same | 12 | 96.4% |
| `--no-host-daemon`, and so no nice values | 0 | 95.5%, 95.5% |

With loops during the baseline too, both phases were poor, and the ratio was 111%.

In the run with 65.5%, 357 of 884 victim payments failed: 172 with `node_overloaded` from the sender's own window, before any attempt; 89 with
`sender_down` and 73 with `receiver_down`, during restarts and faults; 13 with `peer_unavailable`; and 10 with `no_route`. None ended with
`channel_congested`, which is how admission refuses.

**Cause.** The launcher lowers its nodes' priority, so other programs take nearly all the CPU. The verdict compares two phases, and counts a
load that rises between them as the attack's effect. The original run's 1,089 `node_overloaded` and its stop of 10.8 s fit that.
