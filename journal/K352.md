# K352: honest payers lose prepayments

**Not fixed.** A prepayment is never refunded, and a forwarder cannot know what later hops will do.

- In `peacetime-burst`, 400 payments fill two or three channels in series. A sender prepays the first, is quoted by the second, and prepays both. That happens once for each sender in 20 s.
- In a jam that succeeds, such as `infrequent-liquidity-1x`, a victim prepays the target and is then refused for its collateral.

[The results](../docs/jamming.md#results) have the fees. In the prototype, prepaying every later hop at the first quote cut the first loss to 0.7%, and doubled the fees under attack.
