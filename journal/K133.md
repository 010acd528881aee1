# K133: a lifetime total above 2^64 aborted the node at every start

**Found by** a model tester, on real processes (`clients/lifetime_total_overflow.py`).

**Symptom.** After 32,768 payments of 2^50 msat, back and forth, both nodes aborted, and did so again at each restart.

**Cause.** Six amounts of `Totals` used checked addition. The supply does not bound them, because the same funds circulate.

**Fix.** They saturate. The history's totals already did, so the fee report of a later range subtracted two equal values and gave 0. It now
sums that range's events.

The other sums in the node and the ledger were read. Balances, pending amounts and ledger fees are bounded by the supply. The fee debt and
the sum of late settles saturate. A channel stops sending before `transferred` overflows. Event counts rise by one at a time.

**Tests.** `lifetime_amounts_saturate` in the switch, and `fee_report_of_a_range_is_exact_after_the_lifetime_total_has_saturated`.
They were not run without the fix; the reproduction, which failed before, passes.

**Cost.** A total stays at 2^64 - 1, the largest value of the API's type.
