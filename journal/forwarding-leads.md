# Two leads on forwarding

Model testers left both without a reproduction.

| lead | result |
| --- | --- |
| A forwarder that refuses keeps the later hops' upfront fees too | True by reading, and no promise is broken. An add carries the fees of its payee and of all later forwarders. [The protocol](../docs/protocol.md#signed-statements) lets the payee of a refused add keep its upfront fee, and none is refunded. `upfront-fee-theft` in [Jamming](../docs/jamming.md) measures the abuse. That page said only that each forwarder gets its share, and now states the rule |
| An expired plain-lock attempt is never retried | Not reproduced. In the simulator, a first hop was killed as the plain lock was added. The sender reserved again, and the receiver accepted the second attempt on another route. With `expiry_tick` or a given route no attempt is repeated, whatever its lock |
