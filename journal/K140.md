# K140: stalled honest forwarders refuse a customer

**Found** by a model tester, with `jamming/stall_blocks_pair.py`. Beside a harmless slow jam, eight held HTLCs took a customer from 100% to 0%.

**Cause.** Each stalled hop multiplied the collateral by up to 32 and passed the product on, so two or three hops made any price
uncoverable. Only a fulfill ends a stall, and the refusals prevented it. Ranks compounded in the same way, by 16 for each hop,
which took a customer's discount at a jam further down its route.

**Fix.** A hop that covers a price with its allowance passes it on without the stall. A stall does not multiply the collateral of an
endorsed HTLC whose price a newcomer could cover, since a new identity gets that HTLC through anyway. Nor does it multiply collateral
of at most 1/256 of the pair's reputation. In a rank, the stall multiplies only what the pair holds, not the received rank.

**Tests.** The three `customer_passes_stalled_forwarders_*` in `crates/admission/tests/admission/shared_pairs.rs`.
`forged_rank_is_replaced_and_other_senders_keep_theirs` now expects one factor of 16, not two.

**Cost.** A prepaid receiver takes the cheapest part of the reserve before its stall counts.

**A failed attempt.** With a threshold of 1/128, `infrequent-one-pair-1x` fell from 99.8% to 87.2% (hub-heavy, seed 101). We halved the
threshold, and a fully stalled pair now passes on an allowance price that no allowance covers, so that it locks the whole collateral. That run then kept 91.1%.

**Rejected on paper.** Locking the stalled collateral but passing on the plain one lets a receiver lock 32 times its stake upstream.
An attacker takes any probe that a stalled pair admits, and gains one HTLC whenever a stall lapses.

**Remains.** A stalled pair still refuses an HTLC that is above both thresholds, until a cheaper payment settles or the held HTLCs end.
That takes a reserve that is over half full, or a sender without the rank discount, and also a small channel or a pair with a small share.

**On real processes.** The script's customer kept at least 90% on each of 3 to 6 hops, paying every 0.1, 1 and 10 s, in one run each. So did that of K141, on its 5 hops, paying every 0.1, 0.5 and 10 s.
These runs preceded the fix of [K341](K341.md).
