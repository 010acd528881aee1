# The storage fee of a force-close

A force-close left up to 260 KB per side for a flat fee: 130 bytes per msat of a channel's open and close, against 0.72 for a
registration. Paid proofs and longer settle entries raise the maximum to about 700 KB per side. The options were compared on
paper, with the default fees.

| free bytes per side | free bytes per msat | 512 settles (37 KB) cost | 483 slots (31 KB) cost |
| --- | --- | --- | --- |
| 0 | 0 | 52,000 msat | 43,000 msat |
| 4 KiB | 2 | 46,000 msat | 37,000 msat |
| 40 KiB, chosen | 20 | 0 | 0 |

The first choice was 4 KiB, as the nearest to the price of a registration. But a peer decides when a node must respond, for
2,000 msat, and can fill the node's slots by routing through it. It could then impose about 20 times its own fee. Every busy
channel would also pay on an ordinary close, out of the payout that a forwarder needs for its late settles. The price of 40 KiB
is that storage within the allowance is 28 times cheaper than by registration.

| who pays | verdict |
| --- | --- |
| The submitter, at submission | It would pay for the peer's proof, and for bytes that are later replaced or never stored |
| The initiator, or half each | A side could sign a final proof with 4,096 HTLCs at the other's expense |
| The signer of each entry, at the close | Chosen |

A released id is charged to the side that offered the HTLC if the proof shows it, and to the releasing side otherwise. Either
simpler rule lets one side bill the other for 4,096 ids.

Two weaknesses remain. A side with no balance and no payout incurs a debt that is never collected. Every remedy refuses a close,
drops entries that an honest payee may need, or bills the peer. And a node with a full list and full slots at once pays about
38,000 msat, which a peer can arrange by paying for that traffic.
