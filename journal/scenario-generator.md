# The scenario generator

## Problem

One preset has to work from about 20 to 5,000 nodes and keep four properties that conflict: 8 channels per node, routes
of 3 to 6 hops, victims who cannot avoid the targets, and balances that outlast the run. If `--policy none` does not
fail on it, a passing defence proves nothing.

## Options

The rejected options were rejected by calculation and were not built.

| Question | Option | Verdict |
| --- | --- | --- |
| Route length | Plain preferential attachment | At 50 nodes the mean degree is 16, so almost every pair is within 2 hops |
| | A given route on every row | Takes pathfinding and retries out of the measurement |
| | Zones, with channels only between equal or adjacent zones | Chosen. 20 nodes have 190 pairs for 160 channels, so small networks also need parallel channels |
| Victims | Jam the busiest core channels | Senders route around them, and the control passes |
| | Each target is a bridge to a region of merchants | Chosen. Merchants never send: their payments would count as victims and cross the direction that is not jammed |
| | Fix the routes of the rows that cross a target | Chosen for given topologies, which must stay unchanged |
| Balances | One very large capacity | Removes the uneven capacities that the liquidity rules must cope with |
| | Predict each route and add four times its flow | Chosen. Base and proportional fees keep one ratio, so the prediction needs one search per sender and not per amount |
| | Redraw rows that a balance cannot carry | Chosen for given topologies |

## Sizing the jam

The target load gives each channel 200 quick jams/s. A full channel is a loss system, so a victim succeeds with about the
free slots over the offered load. With 3 s holds that is 483 / 600, or 80%, which is too weak a control. With 4 s holds
and 190 slow jams it is 293 / 800, or 37%. Filling all 50 targets with slow jams alone would take 24,150 of them.

## Results

Simulated, seed 1. Honest and victim success in the baseline phase was 100% in every row.

| Scenario | Victims under attack, `none` |
| --- | --- |
| `mission --nodes 20 --attack-ms 20000` | 36.9% |
| `demo` | 26.4%, and 100% with `headroom` |
| `demo --rate 60` on jam-ln's `ln_50` | 12.7% |
| `demo --rate 60` on jam-ln's `ln_slow_jam` | 11.1% |

Mass-expiry routes follow the least used channels, since shortest paths would pile up on hub channels and be refused. All
10,000 payments were admitted under `headroom` and expired, with at most 26 slots in use on one channel end.

## Choices that favour the system

The Zipf exponent is 0.8, which gives the busiest of 4,400 senders about 4.5% of the rows; 1.0 would give it 11%.
`mission`'s own outages spare the busier half of the nodes. Balances do not run out. `--zipf-exponent`, `--faults` and
written scenarios cover the harder cases.
