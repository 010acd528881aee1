# K302: an attacker with channels to a customer and its shop stops the customer

**Found** by a model tester, with `jam/attacker_behind_endpoints.py`. The customer went from 100% to 0%.

| cause | fix | test, which failed without it |
| --- | --- | --- |
| A node's own payments had the worst rank, so strangers' forwards took their price above what stalled pairs pass | The rank counts only the node's own pending payments | `own_payment_keeps_a_low_price_beside_held_forwards` |
| Any sender's backlog multiplied everyone's collateral, at each hop | The backlog omits HTLCs of a higher rank | `backlog_of_another_sender_does_not_multiply_a_customers_collateral` |
| The holder covered its prices with the shop's reputation | See [K301](K301.md) | |

**Cost.** A sender that forges high ranks for its first holds kept those out of the backlog of its later ones, which became [K336](K336.md).

**An attempt that we did not keep.** We also counted a node's own payments in the share that ranks its forwards. That passed the test below.
On seeds 1101 to 1103 of the suite it added two unpaid misses and one in peacetime. Those cases' means fell by at most 0.3 points.

**Remains.** A stranger with one payment has the whole discount on the channel of a node that forwards nothing else:
`stranger_with_one_payment_has_no_discount_on_a_customers_channel` is expected to fail. By our reading, a few dozen such identities reach the remainder of [K140](K140.md).
