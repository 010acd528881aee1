# K304: a pause of 1.5 s erases a shop's reputation

**Found** by a model tester, with `jam/short_pause_erases_reputation.py`. A sender with one payment kept a forged price in flight.

**Cause.** Collateral is priced for a hold of at least 300 ticks, but a failure after 1 s forfeited all of it.

**Fix.** A hold forfeits at most its share of 300 ticks. Splitting a jam into short holds gains nothing over one hold of that length.

**Test.** `short_pause_beside_a_forged_price_forfeits_at_most_one_payment` failed without the fix. The tests of K142 and K265 now hold for
300 ticks, so that they still forfeit the whole collateral.

**Cost.** A prepaid receiver that jams with short holds keeps its reputation for minutes, not seconds.

**Second cause.** A long hold still cost the shop 44,667 msat for the sender's 1,000. A forwarder passed on the fraction of the *pair's* reputation that it had locked,
and the next hop applied that to everything that the forwarder had sent it.

**Second fix.** A forwarder passes on the fraction of the outgoing channel's reputation. A forged price then locks about what its sender has locked. A congested channel's
own price is not scaled, so new senders do not jam free, as we had feared on paper.

**Tests.** `long_hold_of_a_forged_price_forfeits_no_more_than_its_sender_has_staked` and `forged_prices_to_new_receivers_leave_collateral_for_a_customers_high_price`
were expected failures, and pass unchanged. The expected failure of K140 now needs twice the price.

**Its cost.** A receiver covers prices with reputation from any route, so it can lock more than its share of a small pair; see [K141](K141.md).

**Remains.** A stalled hop multiplies the collateral by up to 32, unless that is within 1/256 of its pair's limit. With one more held HTLC, the sender of one payment
costs the shop 40,198 msat: `stall_does_not_multiply_what_a_forged_price_forfeits` is expected to fail. We did not attempt a fix. By our reading, a sender
that has its reputation on other channels of its first forwarder also forfeits little itself, and can repeat the hold.
