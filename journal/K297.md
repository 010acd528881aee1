# K297: the stalled connection of a force-closed channel was never replaced

**Found by** a model reviewer, and shown in the simulator.

**Symptom.** A connection stayed open and delivered nothing during a force-close. A paid payment with a plain lock stayed `pending` until its expiry. By reading, the
notice that ends a detached HTLC never arrived.

**Cause.** Only a session pings its peer, and a frozen channel has none.

**Fix.** A node pings a peer without a session while a frozen channel of theirs has HTLCs, and a frozen channel answers. The rule of [K126](K126.md) then replaces the connection.

**Test.** `stalled_connection_of_a_closing_channel_is_replaced`, which fails without the fix. It also checks that a working connection stays.

**Cost.** One ping every 10 s for each such peer.
