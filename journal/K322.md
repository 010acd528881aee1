# K322: large receipts void the weight of a shop's later ones

**Found** by a model tester, with `large_receipts_void_receipt_weight.py`. A receiver with one payment cost the shop before it 74% of its reputation.

**Cause.** The fix of [K301](K301.md) weighed a receipt by the shop's typical amount, but the hub weighs it by its own.

**Fix.** A receipt counts as a whole payment, which is the most that the hub can have counted.

**Test.** `receiver_behind_a_shop_costs_it_at_most_three_times_its_stake` now also has large receipts, and failed with 134,000 msat without the fix.
Its sender is now the customer, whose stake does not bound the loss.

**Cost.** Tiny payments to a forwarder raise the collateral that it asks of HTLCs from the same peer, once they outnumber those forwards twice.
Each costs the fees of its route, and needs an invoice of that forwarder.
