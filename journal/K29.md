# K29: a swap paid only its outgoing leg after a lost disk

**Found by** the fault campaign, as its most frequent failure: 17 of 500,000 seeds, such as 601077146 of `86c93d4`.

**Cause.** In all ten traced seeds the provider had lost its invoice, and the application then paid an invoice that requests an attempt lock. The node looked for an
incoming orphan only if the payment had a plain lock. After paying, it woke the orphans of the attempt's lock instead of those of the payment hash, so it claimed the incoming leg at its expiry.
The fixes of K70 to K74 did not cause this. They added such invoices to the campaign's swaps.

**Fix.** A payment whose hash locks an incoming orphan is an outgoing leg, whichever lock its invoice requests. A paid payment wakes the orphans of its hash. An index replaces the scan of all HTLCs.

**Test.** `outgoing_leg_whose_invoice_requests_an_attempt_lock_is_not_paid_alone`, in the simulator. It was not run without the fix.

**Remains.** If the incoming leg has expired, or its peer stays away until then, the node's disk and peers look as they do before any other payment. Only `max_expiry_tick` tells them
apart. `swap_keeps_both_legs_after_its_invoice_is_lost` is the expected failure.

Seed 910082057 of `1a924d7` was traced, and is the second case. The outgoing leg, without `max_expiry_tick`, went to a superseded process. That lacked the invoice, and had not rebuilt the channel of the incoming leg.
`swap_keeps_both_legs_while_a_stale_channel_hides_its_incoming_leg` is the expected failure, with a restore in place of the second process. No fix was run. A stale node could give every payment a plain lock
and register it, but that would not bound the leg's expiry, and would expose ordinary payments to [K1](K1.md).

Seeds 1200111597, 1200579247 and 1200843935 of `910cf18` show the remainder. In the first and the last, a second process that lacks the invoice pays the outgoing leg before it has rebuilt the incoming leg's channel.
