# The policies before prepayments

The last full comparison with the BOLT drafts, which also has two public topologies. The first tables are of version 0.4.0.

## Results

    sablewire attacks --output-directory out --policies headroom --seed 4101 --seed-count 3

The promise's group is the endorsed payments of the senders that their first hop showed in good standing when the attack began
(`good_standing_retention` in the CSV). It keeps under 90% of its baseline in 16 of 414 unpaid jams and in 44 of 504 prepaid ones, not
counting the adaptive attacker or [`infrequent-settling-jam`](#attacks-that-still-work). Cells are the worst and the mean of 9 runs, in percent. In every other jam, all victims keep at least 95%.

| attack case | victims | in good standing | its runs under 90% |
| --- | --- | --- | ---: |
| `30-slots-10x` | 87.8 / 93.9 | 87.8 / 93.9 | 2 |
| `30-slots-1x` | 94.3 / 97.2 | 94.3 / 97.2 | 0 |
| `30-slots-staged-1x` | 54.9 / 79.3 | 54.9 / 79.3 | 7 |
| `busy-30-slots-1x` | 93.1 / 96.2 | 93.1 / 96.2 | 0 |
| `busy-30-slots-sink` | 85.6 / 88.5 | 85.6 / 88.5 | 7 |
| `busy-small-cap` | 91.7 / 95.1 | 91.7 / 95.1 | 0 |
| `forged-prices-1x` | 76.7 / 84.4 | 79.4 / 85.8 | 7 |
| `infrequent-30-slots` | 61.9 / 69.6 | 64.1 / 70.0 | 9 |
| `infrequent-base-fees-1x` | 85.4 / 95.3 | 90.8 / 96.5 | 0 |
| `infrequent-ignored-fulfills` | 77.1 / 83.9 | 95.5 / 97.3 | 0 |
| `infrequent-ignored-fulfills-1x` | 71.7 / 81.3 | 93.1 / 95.3 | 0 |
| `infrequent-liquidity-1x` | 73.0 / 83.4 | 78.8 / 87.6 | 6 |
| `infrequent-slots-1x` | 94.8 / 98.6 | 98.8 / 99.6 | 0 |
| `init-hold-at-peer-1x` | 84.5 / 96.5 | 84.5 / 96.5 | 1 |
| `medium-cap-10x` | 85.9 / 95.8 | 85.9 / 95.8 | 1 |
| `small-cap` | 90.5 / 96.4 | 90.5 / 96.4 | 0 |
| `small-cap-10x` | 24.6 / 63.3 | 24.6 / 63.3 | 8 |
| `small-cap-1x` | 50.7 / 79.2 | 50.7 / 79.2 | 7 |
| `staged-liquidity-10x` | 84.1 / 96.9 | 84.1 / 96.9 | 1 |
| `stalled-forwarders-1x` | 77.3 / 88.5 | 80.0 / 89.9 | 4 |

| peacetime case | success | runs over 0.5 points under `none` of 0.3.0 |
| --- | --- | ---: |
| `peacetime-30-slots` | 99.1 / 99.7 | 1 |
| `peacetime-infrequent` | 75.0 / 78.5 | 9 |
| `peacetime-init-large-payments` | 93.7 / 99.3 | 1 |
| `peacetime-long-holds` | 92.8 / 96.4 | 7 |
| `peacetime-small-cap` | 97.9 / 99.1 | 1 |

That is 19 runs, where 0.3.0 has 18 on these seeds. In the attack cases that 0.3.0 has, 25 unpaid and 35 prepaid runs keep under 90% of all
victims, where it has 27 and 49.

### Comparison of policies

    sablewire attacks --output-directory out --seed 1101 --seed-count 3 \
        --topologies hub-heavy,hubless,bridged,ln_50.json,ln_slow_jam.json

The two files are the public topologies of carlaKC/jam-ln; `ln_slow_jam` has channels of 15 slots. The figures are simulated
and do not depend on hardware. This table counts the runs that miss each goal. `depletion` and `upfront-fee-theft` are not jams.

The tables of this section are of version 0.3.0.

| goal | runs | `bolt-1071` | `bolt-1280` | `headroom` |
| --- | ---: | --- | --- | --- |
| Jams without prepayment: success of 99% | 615 | 572 (worst 0.0%) | 290 (worst 0.0%) | 73 (worst 50.3%) |
| The same: 90% | 615 | 303 (worst 0.0%) | 160 (worst 0.0%) | 32 (worst 50.3%) |
| Prepayment up to 1x: 90% | 540 | 412 (worst 0.0%) | 180 (worst 0.0%) | 71 (worst 3.8%) |
| Prepayment of 3x or 10x: 90% | 300 | 264 (worst 0.0%) | 95 (worst 0.0%) | 24 (worst 25.5%) |
| Target revenue without prepayment: 99% | 615 | 322 (worst 42.6%) | 166 (worst 47.3%) | 57 (worst 72.8%) |
| Target revenue with prepayment: 90% | 840 | 16 (worst 52.5%) | 25 (worst 41.7%) | 0 (worst 100.1%) |
| A jam costs at least the revenue that it denies | 1,455 | 287 | 153 | 44 |
| Peacetime: within 0.5 points of `none` | 195 | 89 (worst 50.0 points) | 129 (worst 100.0 points) | 33 (worst 37.5 points) |
| Peacetime: upfront fees within 2% of all fees | 195 | 0 (worst 1.7%) | 32 (worst 16.9%) | 0 (worst 1.6%) |
| A jam after an outage: 95% | 15 | 9 (worst 69.5%) | 4 (worst 83.0%) | 0 (worst 100.0%) |
| A jam beside long swaps: 95% | 15 | 10 (worst 72.3%) | 2 (worst 0.0%) | 0 (worst 100.0%) |

The least prepayment of a jam that pushed victims under 90%, with all the fees of the cheapest such jam in brackets. Only the
adaptive attacker tries budgets between 0x and 1x, and it does not vary the target or the customers. A sink is free, because
its honest senders pay.

| topology | `bolt-1071` | `bolt-1280` | `headroom` | `headroom`, without sinks |
| --- | --- | --- | --- | --- |
| hub-heavy | 0x (free) | 0x (free) | 0x (free), `busy-30-slots-sink` | 0x (0.039x), `infrequent-30-slots` |
| hubless | 0x (free) | 0x (free) | 0x (free), `busy-30-slots-sink` | 0x (under 0.01x), `infrequent-30-slots` |
| bridged | 0x (free) | 0x (free) | 0x (free), `busy-30-slots-sink` | 0x (0.022x), `infrequent-30-slots` |
| `ln_50` | 0x (free) | 0x (free) | 0x (free), `busy-30-slots-sink` | 0x (0.03x), `infrequent-30-slots` |
| `ln_slow_jam` | 0x (free) | 0x (free) | 0x (free), `busy-30-slots-sink` | 0x (0.038x), `infrequent-30-slots` |

Cells below are the worst and the mean of 15 runs, in percent, rounded down: the success of the case's own group, or else that of
the victims relative to their baseline. † marks a case where a BOLT policy has the better mean. `generated` is the worst
`headroom` run on the three generated graphs. `misses` counts its runs under 90%, or in peacetime over 0.5 points under `none`.

| peacetime case | `none` | `bolt-1071` | `bolt-1280` | `headroom` | generated | misses |
| --- | --- | --- | --- | --- | ---: | ---: |
| `peacetime` | 100 / 100 | 100 / 100 | 99.6 / 99.9 | 100 / 100 | 100 | 0 |
| `peacetime-newcomers` | 100 / 100 | 100 / 100 | 100 / 100 | 100 / 100 | 100 | 0 |
| `peacetime-large-payments` | 68.7 / 96.2 | 68.7 / 89.1 | 0.0 / 17.0 | 68.7 / 96.2 | 100 | 0 |
| `peacetime-flash-crowd`† | 8.6 / 91.0 | 8.6 / 91.0 | 4.5 / 7.6 | 5.1 / 89.1 | 100 | 3 |
| `peacetime-burst` | 100 / 100 | 73.3 / 78.2 | 3.1 / 3.6 | 99.6 / 99.9 | 99.6 | 0 |
| `peacetime-swaps` | 100 / 100 | 50.0 / 53.3 | 0.0 / 1.6 | 62.5 / 97.5 | 100 | 1 |
| `peacetime-30-slots` | 99.3 / 99.8 | 99.3 / 99.8 | 93.1 / 98.4 | 99.0 / 99.8 | 99.0 | 1 |
| `peacetime-114-slots` | 100 / 100 | 79.0 / 89.6 | 22.4 / 59.3 | 99.3 / 99.9 | 99.3 | 1 |
| `peacetime-small-cap` | 96.9 / 99.4 | 96.9 / 99.0 | 75.7 / 91.5 | 97.1 / 99.3 | 98.9 | 1 |
| `peacetime-infrequent` | 99.5 / 99.9 | 70.1 / 75.2 | 48.4 / 66.3 | 73.9 / 80.2 | 73.9 | 15 |
| `peacetime-long-holds`† | 100 / 100 | 97.9 / 99.8 | 95.6 / 98.4 | 79.1 / 95.6 | 79.1 | 11 |
| `peacetime-init` | 100 / 100 | 100 / 100 | 99.6 / 99.9 | 100 / 100 | 100 | 0 |
| `peacetime-init-large-payments` | 68.7 / 97.9 | 62.5 / 87.9 | 0.0 / 9.1 | 68.7 / 97.9 | 100 | 0 |

The next table has `headroom` by prepayment, with the means of `bolt-1071` and `bolt-1280` in brackets.

| attack case | `none`, mean | 0x | up to 1x | 3x or 10x | generated | misses |
| --- | ---: | --- | --- | --- | ---: | ---: |
| `slow-jam-newcomers` | 8.4 | 57.3 / 96.8 (2, 35) |  |  | 100 | 1 |
| `sybils-new-receivers` | 8.5 | 80.0 / 98.2 (93, 32) |  |  | 100 | 1 |
| `slow-jam-after-outage` | 6.1 | 100 / 100 (90, 96) |  |  | 100 | 0 |
| `slow-jam-with-swaps` | 6.0 | 100 / 100 (90, 92) |  |  | 100 | 0 |
| `upfront-fee-theft` | 99.6 | 95.3 / 99.6 (99, 99) |  |  | 95.3 | 0 |
| `quick-jam` | 48.0 | 100 / 100 (94, 99) |  |  | 100 | 0 |
| `slow-jam` | 5.9 | 100 / 100 (92, 99) | 99.4 / 99.9 (51, 90) | 98.0 / 99.8 (36, 92) | 100 | 0 |
| `liquidity-jam` | 10.1 | 100 / 100 (93, 92) | 99.0 / 99.9 (83, 92) | 98.0 / 99.7 (72, 89) | 100 | 0 |
| `short-holds` | 71.0 | 100 / 100 (95, 99) | 94.6 / 99.6 (79, 81) | 92.6 / 99.4 (72, 85) | 100 | 0 |
| `sink` | 5.6 | 100 / 100 (17, 98) | 99.8 / 99.9 (13, 91) | 100 / 100 (10, 82) | 100 | 0 |
| `sybils` | 5.9 | 100 / 100 (92, 99) | 100 / 100 (49, 92) | 98.6 / 99.9 (36, 89) | 100 | 0 |
| `sybils-two-funded` | 5.9 |  | 99.8 / 99.9 (50, 92) | 99.0 / 99.9 (41, 92) | 100 | 0 |
| `sybils-liquidity` | 11.5 | 100 / 100 (93, 91) | 100 / 100 (87, 92) | 94.8 / 99.5 (71, 92) | 99.8 | 0 |
| `sybils-short-expiry` | 30.8 | 100 / 100 (93, 99) | 94.8 / 99.3 (62, 92) | 91.9 / 98.5 (39, 75) | 95.3 | 0 |
| `surge` | 5.9 |  | 100 / 100 (68, 85) | 100 / 100 (62, 85) | 100 | 0 |
| `looped-routes` | 24.6 | 100 / 100 (96, 99) | 99.8 / 99.9 (80, 93) |  | 100 | 0 |
| `neighbor-reputation` | 52.3 | 100 / 100 (95, 99) | 99.6 / 99.9 (72, 90) | 99.6 / 99.9 (62, 93) | 100 | 0 |
| `forged-headroom` | 48.2 | 100 / 100 (94, 99) | 100 / 100 (72, 86) |  | 100 | 0 |
| `stall` | 74.1 | 100 / 100 (95, 99) |  |  | 100 | 0 |
| `withheld-settles` | 94.8 | 99.4 / 99.8 (98, 98) |  |  | 99.4 | 0 |
| `hold-at-peer` | 5.9 | 100 / 100 (92, 66) | 61.1 / 96.2 (48, 59) |  | 98.6 | 1 |
| `depletion` | 5.4 | 2.2 / 5.6 (5, 7)† |  |  | 2.2 | 15 |
| `flood` | 98.1 | 100 / 100 (99, 98) |  |  | 100 | 0 |
| `sybil-senders` | 5.7 | 100 / 100 (92, 98) | 93.6 / 99.3 (34, 92) | 98.0 / 99.8 (14, 67) | 100 | 0 |
| `one-pair` | 30.9 |  | 99.2 / 99.9 (76, 99) | 98.4 / 99.8 (34, 99) | 100 | 0 |
| `staged` | 5.8 | 100 / 100 (92, 99) | 98.0 / 99.8 (37, 92) | 96.9 / 99.7 (20, 88) | 99.6 | 0 |
| `staged-liquidity` | 9.5 | 100 / 100 (92, 93) | 99.4 / 99.9 (90, 87) | 79.0 / 96.9 (81, 77) | 89.7 | 2 |
| `settling-jam` | 80.7 | 100 / 100 (88, 94) |  |  | 100 | 0 |
| `30-slots` | 3.3 | 98.3 / 99.4 (90, 91) | 86.3 / 96.7 (9, 17) | 83.6 / 92.8 (7, 13) | 83.6 | 5 |
| `30-slots-staged` | 0.4 | 97.7 / 99.4 (90, 89) | 35.5 / 79.6 (18, 18) |  | 65.7 | 11 |
| `busy-30-slots` | 5.5 | 97.8 / 99.5 (81, 65) | 59.7 / 89.0 (10, 32) |  | 87.6 | 7 |
| `busy-30-slots-sink` | 5.6 | 73.4 / 84.0 (5, 67) |  |  | 73.4 | 14 |
| `busy-small-cap` | 8.3 | 90.0 / 95.0 (87, 98)† |  |  | 91.9 | 0 |
| `114-slots` | 12.8 | 100 / 100 (91, 99) | 100 / 100 (35, 85) | 100 / 100 (17, 75) | 100 | 0 |
| `114-slots-sink` | 12.7 | 100 / 100 (14, 99) | 41.0 / 96.0 (14, 79) |  | 100 | 1 |
| `small-cap` | 5.8 | 91.4 / 97.9 (92, 99)† | 43.6 / 82.4 (5, 95)† | 25.5 / 72.0 (5, 94)† | 25.5 | 20 |
| `medium-cap` | 24.1 | 99.2 / 99.8 (93, 99) | 94.3 / 98.4 (83, 98)† | 83.3 / 96.0 (21, 98)† | 83.3 | 2 |
| `base-fees` | 6.4 |  | 100 / 100 (89, 99) |  | 100 | 0 |
| `infrequent-one-pair` | 30.6 |  | 79.6 / 98.5 (54, 97) |  | 99.4 | 1 |
| `infrequent-resets` | 51.1 |  | 20.1 / 30.6 (56, 99)† |  | 28.5 | 15 |
| `infrequent-30-slots` | 4.6 | 50.3 / 59.7 (7, 10) |  |  | 50.3 | 15 |
| `infrequent-slots` | 30.5 | 85.0 / 98.8 (32, 32) | 14.7 / 91.6 (30, 31) |  | 94.9 | 3 |
| `infrequent-liquidity` | 31.9 | 92.8 / 98.9 (36, 41) | 24.1 / 75.6 (34, 40) |  | 72.9 | 14 |
| `infrequent-base-fees` | 32.2 |  | 92.2 / 95.9 (30, 32) |  | 92.2 | 0 |
| `init-slow-jam` | 5.9 | 100 / 100 (27, 78) | 98.8 / 99.9 (21, 74) |  | 100 | 0 |
| `init-large-htlcs` | 4.2 | 100 / 100 (29, 93) | 98.6 / 99.9 (19, 93) |  | 100 | 0 |
| `init-hold-at-peer` | 4.0 | 99.2 / 99.9 (29, 10) | 3.8 / 87.2 (20, 9) |  | 94.2 | 2 |
| `init-infrequent` | 3.6 | 90.2 / 99.3 (8, 93) |  |  | 100 | 0 |
| `init-long-holds` | 4.3 | 100 / 100 (26, 94) |  |  | 100 | 0 |
| `adaptive` |  | 98.8 / 99.9 (7, 91) | 73.0 / 97.4 (5, 87) | 29.0 / 92.4 (5, 56) | 99.0 | 12 |

Victim success on real processes of version 0.1.0, for the exported hub-heavy scenarios of seed 711, one run each on 8 cores. The last column
shows how well the simulator agrees.

| case | `none` | `headroom` | `headroom`, simulated |
| --- | ---: | ---: | ---: |
| `30-slots-1x` | 4.0 | 98.5 | 98.5 |
| `staged-liquidity-1x` | 4.9 | 100 | 100 |
| `sybils-short-expiry-10x` | 32.1 | 99.7 | 99.7 |
| `busy-30-slots` | 6.7 | 99.4 | 99.4 |
| `busy-30-slots-sink` | 5.5 | 86.5 | 86.3 |
