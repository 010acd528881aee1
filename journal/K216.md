# K216: after a start on another network, a sender reported a paid payment as `failed`

**Found** by a model tester. The other network's tick was past the HTLC's expiry.

The cause, the fix and the tests are those of [K213](K213.md).
