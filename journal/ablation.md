# Ablation of `headroom`

**Problem.** The policy had about 60 constants in eight files, and nobody knew which rules still mattered beside prepayments.

**Method.** [ablation.patch](ablation.patch) reads each field of `Tuning` from the environment, and adds switches for eight rules without a constant. Each of 51 rules was then
turned off by itself. It ran against the 82 admission tests, most of which replay an attack that a tester had found, and against 19 simulated cases on hub-heavy 2 and hubless 1.
The table has the failed tests, and the greatest loss and gain in points. It omits changes under 1 point, 0.5 in peacetime, 8 for newcomers and 12 for long swaps.
Two runs do not separate a point or two from noise. The channel's credit came later; [prepayments.md](prepayments.md) has its numbers.

## Decisions

Fourteen rules failed no test. Two are deleted:

| rule | further evidence | verdict |
| --- | --- | --- |
| `unendorsed_share`: unendorsed HTLCs lock half as much | No change in seven funded jams made unendorsed, six runs each | **Deleted** |
| `min_long_count`: the limit on long HTLCs is at least 64 | No loss in seven jams of small channels, three runs each | **Deleted** |
| `reserve_load_factor` | With honest holds of 1.5 s, `infrequent-one-pair-1x` falls from 94 to 58 | Kept |
| `allowance_per_amount` | Newcomers lose 36 points in `medium-cap-1x` | Kept |
| `congestion_share`, `routine_collateral`, `nominal_allowance`, `max_quick_forfeit` | The table. Without the last, `infrequent-renewed-resets-1x` falls from 64 to 40 | Kept |
| `tiny_weight` | Without its effect on allowance credit, the 950 ms jam from 100 identities leaves 71, not 85 | Kept |
| `min_promptness` | It also bounds what a slow fulfill forfeits, which these cases did not test | Kept |
| `outgoing_channel_weight`, `offline`, `passed_stall`, `usual_unsettled_count` | None. The 19 cases have no outage, no withheld settle, and one incoming peer for most receivers | Kept, untested |

**A wrong guess.** `reserve_load_factor` looked free to delete, and its removal even lowered the fees of `peacetime-burst`. No case had a busy channel of 483 slots. A silent row
shows a gap in the suite as often as a useless rule, so the last four need cases of their own first.

Several rules trade one case for another: `newcomer_allowance`, `max_allowance_stall`, `allowance_per_slot_reserve` and `endorsement_risk`. They are the next to retune.

## Each rule

| turned off by | failed tests | greatest loss | greatest gain |
| --- | ---: | --- | --- |
| `outgoing_channel_weight=0` | 0 |  | `small-cap-1x` victims +3.8 |
| `receipt_weight=0` | 1 | `busy-30-slots-1x` victims -3.1 |  |
| `delegated_share=1` | 1 |  |  |
| `unendorsed_share=1` | 0 |  | `infrequent-liquidity-1x` victims +1.2 |
| `max_rank_stall=1` | 3 | `forged-prices-1x` victims -18.6 |  |
| `max_allowance_stall=1` | 2 | `infrequent-renewed-1x` victims -12.3 | `forged-prices-1x` victims +6.3 |
| `max_collateral_stall=1` | 3 | `infrequent-renewed-1x` victims -19.3 | `small-cap-1x` victims +5.0 |
| `locked_backlog_weight=0` | 1 |  |  |
| `newcomer_allowance=0` | 1 | `forged-prices-1x` victims -11.1 | `infrequent-renewed-1x` newcomers +68.3 |
| `small_collateral_share=0` | 1 |  |  |
| `max_risk_factor=1e12` | 2 |  |  |
| `endorsement_risk=0` | 5 | `init-hold-at-peer-1x` victims -1.9 | `infrequent-liquidity-1x` victims +8.9 |
| `max_expiry_factor=1` | 2 | `staged-liquidity-1x` victims -47.0 | `infrequent-renewed-1x` long swaps +46.7 |
| `max_burst_expiry_ticks=1e9` | 5 | `renewed-jam` long swaps -20.0 |  |
| `min_hold_share=1` | 2 | `init-hold-at-peer-1x` fees +91.6 |  |
| `min_reserve_slot_count=0` | 5 | `forged-prices-1x` victims -7.5 | `peacetime-burst` fees -4.2 |
| `reserve_load_factor=0` | 0 |  | `peacetime-burst` fees -2.5 |
| `endorsed_burst_share=1` | 1 |  |  |
| `congestion_share=1` | 0 | `init-hold-at-peer-1x` victims -1.9 | `infrequent-liquidity-1x` victims +3.9 |
| `pair_limit=0` | 3 | `init-hold-at-peer-1x` victims -19.3 | `busy-30-slots-1x` victims +1.7 |
| `unranked_limit_share=0` | 1 |  |  |
| `amount_limit=0` | 1 |  |  |
| `allowance_per_slot_reserve=0` | 1 | `busy-30-slots-1x` victims -11.0 | `infrequent-30-slots` victims +7.9 |
| `allowance_per_reserve=0` | 1 | `infrequent-liquidity-1x` victims -10.2 |  |
| `allowance_per_amount=1` | 0 |  | `infrequent-liquidity-1x` victims +3.8 |
| `slot_collateral_factor=1` | 2 |  |  |
| `max_rank_discount=1` | 5 | `stalled-forwarders-1x` victims -35.0 | `114-slots-sink-1x` newcomers +85.0 |
| `routine_deviation_count=0` | 1 | `peacetime-infrequent` success -3.9 | `busy-30-slots-1x` victims +5.1 |
| `max_routine_rank=1e12` | 2 | `busy-30-slots-1x` victims -2.2 | `peacetime-infrequent` success +1.4 |
| `routine_collateral=1e9` | 0 | `peacetime-infrequent` success -1.7 | `busy-30-slots-1x` victims +3.8 |
| `nominal_allowance=1e9` | 0 | `peacetime-infrequent` success -4.3 | `busy-30-slots-1x` victims +1.6 |
| `prepayment_credit_share=0` | 1 | `small-cap-1x` fees +6.3 | `infrequent-liquidity-1x` victims +2.4 |
| `long_share=1` | 1 | `forged-prices-1x` victims -7.5 |  |
| `max_protected_rank=0` | 1 | `sybils` long swaps -100.0 | `forged-prices-1x` newcomers +93.3 |
| `min_long_count=0` | 0 |  |  |
| `min_promptness=1` | 0 |  | `infrequent-30-slots` victims +2.0 |
| `credit_penalty=0` | 1 |  | `infrequent-30-slots` victims +1.0 |
| `jam_share=1e9` | 2 | `infrequent-renewed-1x` victims -1.7 | `renewed-jam` long swaps +40.0 |
| `backlog_step_count=1e9` | 2 |  |  |
| `tiny_weight=1e-9` | 0 |  |  |
| `max_quick_forfeit=0` | 0 | `infrequent-renewed-1x` newcomers -10.0 |  |
| `full_weight_share=1e-9` | 4 |  | `small-cap-1x` victims +2.9 |
| `demand_safety_factor=1` | 1 | `staged-liquidity-1x` victims -11.1 |  |
| `min_demand_payment_count=0.001` | 1 |  | `small-cap-1x` victims +3.2 |
| `usual_unsettled_count=1e9` | 0 |  |  |
| `loop_rule=0` | 2 |  |  |
| `stake_check=0` | 2 |  |  |
| `max_stake=0` | 4 |  | `infrequent-renewed-1x` newcomers +35.0 |
| `passed_stall=0` | 0 |  |  |
| `offline=0` | 0 |  |  |
| `demand_cap=0` | 5 |  |  |
