# K352: honest payers lose prepayments

**Not fixed.** A prepayment is never refunded, and a forwarder cannot know what later hops will do.

- A burst fills several channels in series. A sender prepays the first, is quoted by the second, and prepays both. In the prototype, prepaying every later hop at once doubled the fees under attack.
- In a jam that succeeds, such as `infrequent-liquidity-1x`, a victim prepays the target and is then refused for its collateral. Fees there rise by 3 to 8%.
- A forwarder whose fee is below a later hop's prepayment earns more by refusing. A sender then avoids it for 10 minutes, if it has another route. [Paying it more](prepayments.md#theft) cost more than the theft.
- A model tester's forwarder without a competitor answered two prepaid attempts with `node_overloaded`, and earned twice its fee. Refusing that retry would fail victims in a real overload.
