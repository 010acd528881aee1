# K352: honest payers lose prepayments

**Fixed in part,** by vouchers. A prepayment is never refunded, and a forwarder cannot know what later hops will do. These were the losses:

- A burst fills several channels in series. A sender prepays the first, is quoted by the second, and prepays both. In the prototype, prepaying every later hop at once doubled the fees under attack.
- In a jam that succeeds, such as `infrequent-liquidity-1x`, a victim prepays the target and is then refused for its collateral. Fees there rise by 3 to 8%.
- A forwarder whose fee is below a later hop's prepayment earns more by refusing. A sender then avoids it for 10 minutes, if it has another route. [Paying it more](prepayments.md#theft) cost more than the theft.
- A model tester's forwarder without a competitor answered two prepaid attempts with `node_overloaded`, and earned twice its fee. Refusing that retry would fail victims in a real overload.

## Options

Only the voucher was built. The others lost on paper.

| option | verdict |
| --- | --- |
| A payment never returns to a forwarder that has refused its prepaid attempt | A hub whose one channel is full would cut off the payers behind it from its other channels |
| Forwarders shed no prepaid HTLC | A cheater names another failure |
| A pool of kept prepayments for each pair of peers | Anybody behind that pair can spend it, and so fail the honest retry |
| A voucher after any failure | It halves the price of the cheapest jam |
| An earlier forwarder passes on a prepayment that it has kept | Its upfront fee would be negative, against promise 3 |
| **A voucher after a refusal, or a failure within 1 s** | The sender and the forwarder derive its id from the failed attempt's hop secret. It is stored, so a restart cannot excuse ignoring it |

With it, the only forwarder earns at most its advertised fee by refusing up to two prepaid attempts, and two congested channels in series are each prepaid once. Both are tests in `prepayments`.
The suite's given routes make no retry, so vouchers do not change its fees. [A model tester](voucher-and-session-tests.md) fixed three gaps.

## What remains

The first and the last loss above are closed, except that the forwarder can report an expiry instead. The second needs a refund, and the third a fee that only the next hop can unlock.
A minimum that never exceeds the success fee would end `fake-slot-fee`, but make slots free on channels without a base fee.
