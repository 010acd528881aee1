# A liquidity reserve that follows demand

Figures are simulated success in percent, as the worst run and the mean.

## Problem

The reserve was 15 to 45% of every channel's liquidity, with an exception for one large payment on a quiet channel. That exception
was relative to the in-flight cap. With the default cap of 2^50 it covered any amount, so one HTLC could hold the whole balance. The
suite never used that cap. With a cap of half the capacity, the same rules refused honest payments on idle channels.

## Options

| option | decision |
| --- | --- |
| Make the exception relative to the balance | Rejected on paper: idle channels would refuse large payments with the default cap too |
| Reserve a multiple of the balance's decline, which needs no new state | Rejected on paper: an attacker cancels the decline by paying in the other direction |
| Reserve a multiple of the usual load | Rejected on paper: it halves every 3 s and ignores long holds, so infrequent customers get nothing |
| Reserve the whole decayed volume | Rejected on paper: every active channel would reserve 45%, even against a short expiry |
| Volume as the count times the geometric mean, to ignore outliers | Rejected on paper: small payments lower it. A sum of amounts capped at 2% of the balance only grows |
| Reserve twice the volume that is expected until the HTLC expires, plus 20 payments | Kept |

The choice deletes the exception and the rule for declining balances. It replaces seven constants with four, whose values are the first
ones tried. It adds `amount_limit`: in a unit test, endorsed HTLCs in descending amounts left 0.2% of a balance free, because
`pair_limit` ignores the HTLC itself and those of a higher rank.

## Tuning

Seeds 1 and 2 of hub-heavy, bridged, `ln_50` and `ln_slow_jam`.

| case | before | first version | final |
| --- | --- | --- | --- |
| `init-large-htlcs` | 2.1 / 7.7 | 98.9 / 99.9 | 100 / 100 |
| `init-infrequent` | 0.2 / 18.9 | 54.1 / 72.7 | 92.5 / 99.0 |
| `peacetime-swaps` | 62.5 / 95.3 | 62.5 / 84.4 | 62.5 / 95.3 |
| `peacetime-init-large-payments` | 100 / 100 | 93.8 / 99.2 | **93.8 / 99.2** |
| `liquidity-jam-1x` | 98.7 / 99.7 | 94.3 / 99.2 | **94.3 / 99.2** |
| `staged-liquidity-10x` | 90.8 / 98.5 | 97.8 / 99.5 | 98.3 / 99.5 |

The first version had two wrong guesses:

- We expected the size of the reserve to be the only fault. But an HTLC of 56% of the balance, with 1% in the reserve, counted there in
  full. It filled the congestion bucket and raised every price. A grant now records the part that lies in the reserve.
- A demand above the whole balance also reserved 45% of a much smaller cap, which protects almost none of that balance and refused
  swaps. The demand on the balance is now limited to 45% of it first.

## Unseen seeds

Seeds 801 and 802 of all five topologies. Over 29 earlier cases, among them every fixed liquidity jam, the mean of 290 runs went from
91.6 to 91.7. The table has each of them whose mean moved by over 1.5 points. The adaptive attacker was not run.

| case | before | after |
| --- | --- | --- |
| `init-large-htlcs` | 3.6 / 11.7 | 100 / 100 |
| `init-large-htlcs-1x` | 3.6 / 11.8 | 89.0 / 98.9 |
| `init-hold-at-peer` | 2.6 / 4.1 | 100 / 100 |
| `init-hold-at-peer-1x` | 1.8 / 3.9 | 2.0 / 32.0 |
| `init-infrequent` | 1.8 / 17.3 | 99.4 / 99.9 |
| `init-long-holds` | 3.8 / 20.9 | 100 / 100 |
| `peacetime-init-large-payments` (`none`: the same) | 50.0 / 95.0 | 50.0 / 95.0 |
| `infrequent-liquidity-1x` | 21.4 / 64.6 | 20.8 / 68.7 |
| `hold-at-peer-1x` | 53.0 / 90.9 | 62.6 / 95.1 |
| `small-cap-1x` | 41.5 / 82.3 | **42.5 / 80.6** |
| `small-cap-10x` | 27.6 / 72.2 | **27.0 / 68.1** |

Two runs explain the last row. On `ln_slow_jam` 801 it fell from 97 to 79, and the earlier minimum reserve of five amount-weighted
payments restores 95. We left that out, because one large payment inflates that mean. On `ln_50` 802 it fell from 74 to 47. There a
`USUAL_AMOUNT_FACTOR` of 8 gives 60, but it would let fewer HTLCs take the end of the reserve.

Random payments on 2,000 nodes of the Lightning graph of 2021, 100 a second, without an attacker. Cells count those that settled, of 500:

| amounts in sat | `none` | before | after |
| --- | --- | --- | --- |
| 10,000, 100,000 and 1,000,000, interleaved | 451, 181, 65 | 442, 177, 57 | 451, 181, 65 |
| 1,000,000 | 70 | 58 | 70 |

## Still open

- At 1x, a peer that holds the jams itself still takes the balance. Our untested explanation is that its purchases raise the usual amount.
- A customer whose few payments each exceed 2% of the balance can get a reserve of less than one payment.

## Stored state

`Demand` and the reserve part of a grant are new. Each follows a tag at the offset of a float of version 0.1.0. The tag is a NaN, which
Borsh never writes, so the same types decode both formats without a version from their container.
