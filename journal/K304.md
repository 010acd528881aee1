# K304: a pause of 1.5 s erases a shop's reputation

**Found** by a model tester, with `jam/short_pause_erases_reputation.py`. A sender with one payment kept a forged price in flight.

**Cause.** Collateral is priced for a hold of at least 300 ticks, but a failure after 1 s forfeited all of it.

**Fix.** A hold forfeits at most its share of 300 ticks. Splitting a jam into short holds gains nothing over one hold of that length.

**Test.** `short_pause_beside_a_forged_price_forfeits_at_most_one_payment` failed without the fix. The tests of K142 and K265 now hold for
300 ticks, so that they still forfeit the whole collateral.

**Cost.** A prepaid receiver that jams with short holds keeps its reputation for minutes, not seconds.

**Rejected on paper.** An attacker evades a bound for each HTLC by sending many. With a bound by the sender's share, new senders jam to a prepaid receiver free.

**Remains.** The loss is bounded by time, not by the sender's stake: `long_hold_of_a_forged_price_forfeits_no_more_than_its_sender_has_staked`
is expected to fail. The last forwarder sees the same price and the same hold as when that receiver jams a distant channel.
