# Admission on small and busy channels

The response to [the review](jamming-review.md). All figures are simulated success in percent, one run each.
Differences of a few points can be noise. [admission-ranks.md](admission-ranks.md) later replaced the reuse of general slots
and the discount for idle pairs.

## Result

The review's scenarios use seed 7003; variants were compared on 7001. The last change, which limits reuse to endorsed
HTLCs, came after a first look at this table. `b`, `h`, `l` and `j` are the bridged, hub-heavy, `ln_50` and
`ln_slow_jam` graphs, followed by the seed. Seeds 201 to 205 are now tuning seeds.

| case | review row | before | after |
| --- | --- | --- | --- |
| peace-busy-slots | 22 | 90.2 | 95.0 |
| peace-slow | 23 | 90.2 | 98.5 |
| peace-busy-liquidity | 24 | 98.5 | 98.8 |
| peace-crowd | 25 | 67.5 | 67.5 |
| peace-swaps | 26 | 62.5 | 62.5 |
| peace-large-swap | 28 | 50.0 | 100 |
| slots30 | 7 | 91.1 | 98.5 |
| slots30, worst of seeds 7001 to 7005 | 7 | 79.2 | 96.0 |
| slots30-1x | 6 | 38.6 | 51.9 |
| slots30-1x_s114 | 8 | 59.3 | 77.2 |
| liquidity-medium | 4 | 80.7 | 86.6 |
| liquidity-medium-1x | 1 | 21.4 | 27.6 |
| liquidity-1x | 5 | 83.4 | 88.4 |
| base-fee-1x | 9 | 53.1 | 53.4 |
| slow-new | 10 | 90.0 | 90.3 |
| slow-short-warmup | 11 | 96.2 | 99.2 |
| j:205:neighbor-reputation-1x | | 88.0 | 88.8 |
| j:201:slow-jam-newcomers | | 93.0 | 95.8 |
| j:203:peacetime-flash-crowd | | 56.7 | 56.9 |
| b:205:sybils-short-expiry-10x | | 45.2 | 47.0 |
| b:203:liquidity-jam-10x | | 99.1 | 98.6 |
| l:205:sink-1x | | 90.9 | 91.5 |
| l:205:sybils-liquidity | | 66.0 | 66.8 |
| l:201 and l:203:withheld-settles | | 81.8, 72.7 | **72.2, 66.5** |
| `demo` preset, victims | | 100 | 100 |

Most of these rows still miss their targets. Reuse of general slots causes the loss in `withheld-settles`. We kept it
for its gains in peacetime. Our untested explanation is that more of the attacker's payments settle and deplete the
channel: on seed 205, victims were refused with 57 sat of liquidity left.

## Variants

| switch | change | decision |
| --- | --- | --- |
| Q | `QUIET_SHARE` | 0.3, with a total of 68% of the cap. Without that bound, two unfunded HTLCs took 81%, and victims fell from 100 to 69.2 |
| SEP | Reuse freed general slots up to this level | 0.6, for endorsed HTLCs and reserves of 16 slots. With unendorsed HTLCs, peer-hold_s30_h200 was 61.0, not 90.3 |
| LG | The same for liquidity | No effect |
| TR | Mean scarcity for collateral (1) or for both prices (2) | 2 |
| SQ | Collateral follows at most `sqrt(SQ * scarcity)` | 1. At 0.5, a 1x attacker reaches the pair limit and blocks the victims in its pair |
| PL | Level of the pair limit | 0.9, which costs about as much to reach as 0.8 did |
| OD | A pair with nothing pending covers this multiple of its reputation | Rejected: it multiplies the budget of a liquidity jam and of hundreds of identities |
| IN | OD for slots only, as if the reserve had this size; sent in byte 2 of the headroom | 150 |
| OM, OF | OD without priced HTLCs pending (1) or always (2); the part that it locks | Rejected |
| OB, PR | The multiple for pairs with pending HTLCs; pass on the reduced price | Rejected: 2 points gained in peacetime, 8 lost at 1x |
| PC | A fulfill forfeits at most what it earns | Rejected: with SEP it adds 0.3 to 1.4 points, and a jam that settles would never lose reputation |
| VM | Fees count in full only from `20,000 / VM^2` sat | Rejected: it solves base-fee-1x, but costs 24 points on l:203, where honest payments are about 10 sat |
| IC, IP, IS, IM | Credit up to IC gives a pair, chosen as in OM, the allowance `1 + IS * credit^IP` | Mixed; the best candidate for more work |
| GS | General percent below 120 slots | Rejected: SEP gains as much for less |
| CP, AP, AR, AS | Scales of collateral and allowance; allowance per liquidity and per slot reserve | Unchanged |
| MC, DS, SP, AM | `max_credit`, `DELEGATED_SHARE`, `SPONSORED_SHARE`, `ALLOWANCE_MARGIN` | Unchanged |
| CF | Prefer collateral below this locked share | Rejected |

We did not build a charge for overdue HTLCs: a burst fills a small channel before any HTLC is overdue.

Our wrong guess was `OD=8 SQ=0.5`, which raised liquidity-medium-1x from 20.2 to 76.6. The review's attacker has its own
incoming channels, so the pair limit stopped it. On an incoming channel shared with victims, liquidity-1x fell from 82.1
to 53.6.

## Measurements

Suffixes: `_s` slots, `_n` identities, `_b` budget, `_w` warm-up in ms, `_h` honest hold in ms, and `_u1` for attackers
that connect to `U`. Here SEP includes unendorsed HTLCs, and has the 16-slot minimum only in rows with IN.

| variant | peace-busy-slots | peace-slow | peace-busy-liquidity | slots30 | slots30-1x | slots30-1x_s114 | liquidity-medium | liquidity-medium-1x | liquidity-1x | j:204:sybils-short-expiry-1x | l:204:slow-jam-1x | l:205:liquidity-jam |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 86.9 | 85.8 | 95.2 | 79.2 | 27.1 | 64.4 | 78.3 | 20.2 | 82.1 | 54.4 | 82.7 | 57.5 |
| PC=1 | 86.9 | 87.7 | 95.2 | 79.2 | 27.1 | 64.4 | 78.3 | 20.2 | 82.1 | 54.4 | 82.7 | 57.5 |
| SEP=1 | 91.5 | 94.6 | 95.2 | 78.3 | 11.7 | 57.0 | 78.3 | 20.2 | 82.1 | 53.5 | 82.7 | 57.5 |
| SEP=1 LG=0.3 | 91.5 | 94.6 | 95.2 | 78.3 | 11.7 | 57.0 | 78.6 | 19.7 | 82.1 | 53.5 | 82.7 | 57.7 |
| GS=55 | 92.0 | 92.0 | 95.2 | 74.6 | 26.5 | 55.8 | 78.3 | 20.2 | 82.1 | 49.4 | 82.7 | 57.5 |
| TR=1 | 87.2 | 86.3 | 95.2 | 81.5 | 29.1 | 65.0 | 83.5 | 20.8 | 82.1 | 54.4 | 82.5 | 57.5 |
| TR=2 | 88.0 | 86.6 | 95.7 | 81.5 | 28.8 | 67.5 | 86.0 | 20.8 | 82.1 | 54.8 | 83.1 | 62.5 |
| SQ=0.5 | 87.2 | 86.6 | 95.2 | 84.3 | 30.8 | 68.1 | 81.5 | 29.1 | 89.5 | 54.4 | 82.5 | 57.5 |
| CP=0.5 | 90.3 | 90.6 | 95.4 | 85.2 | 21.7 | 63.8 | 88.3 | 22.5 | 85.5 | 56.2 | 82.2 | 57.3 |
| AP=0.5 | 89.7 | 86.9 | 96.3 | 79.2 | 22.5 | 66.1 | 76.9 | 10.5 | 70.9 | 46.9 | 99.8 | 62.5 |
| AR=16 | 86.9 | 85.8 | 96.0 | 79.2 | 27.1 | 64.4 | 88.0 | 17.4 | 79.8 | 54.4 | 82.7 | 57.1 |
| AS=32 | 84.6 | 86.3 | 95.2 | 79.2 | 21.4 | 63.8 | 78.3 | 20.2 | 82.1 | 56.9 | 82.7 | 57.5 |
| OD=4 | 87.2 | 86.0 | 95.2 | 82.1 | 38.7 | 82.6 | 93.7 | 30.2 | 94.6 | 58.3 | 82.7 | 57.5 |
| OD=4 OM=1 | 87.2 | 86.0 | 95.2 | 82.1 | 37.9 | 82.6 | 93.7 | 29.1 | 94.6 | 58.3 | 82.7 | 57.5 |
| OD=4 OM=2 OF=0.5 | 90.0 | 89.5 | 95.7 | 89.5 | 24.8 | 73.8 | 94.6 | 33.0 | 93.2 | 58.3 | 82.7 | 57.5 |
| IC=400 | 86.3 | 86.9 | 96.0 | 80.9 | 34.2 | 76.1 | 92.3 | 15.1 | 82.3 | 82.3 | 82.7 | 57.5 |
| IC=400 IM=2 | 86.9 | 86.9 | 95.7 | 81.8 | 31.3 | 80.3 | 92.3 | 12.8 | 82.3 | 86.2 | 82.7 | 57.5 |
| IC=400 MC=400 | 86.3 | 86.6 | 96.6 | 80.3 | 28.8 | 78.1 | 91.7 | 13.7 | 82.1 | 77.5 | 83.1 | 57.5 |
| IC=100 IP=1 IS=0.5 IM=2 | 88.0 | 87.2 | 95.7 | 86.0 | 29.6 | 79.2 | 97.4 | 34.2 | 86.3 | 89.8 | 82.7 | 57.5 |
| IC=100 IP=1 IS=0.5 IM=1 | 86.6 | 86.9 | 95.4 | 82.3 | 39.3 | 84.6 | 97.2 | 29.9 | 86.3 | 89.4 | 82.7 | 57.5 |
| DS=1 | 87.7 | 88.6 | 94.6 | 80.1 | 27.6 | 62.7 | 82.1 | 19.4 | 83.8 | 54.4 | 82.7 | 57.5 |

| variant | peace-busy-slots | peace-slow | peace-busy-liquidity | slots30 | slots30-1x | slots30-1x_s114 | liquidity-medium | liquidity-medium-1x | liquidity-1x | j:204:sybils-short-expiry-1x |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| PC=1 TR=2 OD=4 | 88.3 | 88.3 | 95.4 | 82.9 | 39.9 | 83.5 | 94.9 | 32.8 | 94.9 | 57.9 |
| PC=1 TR=2 OD=8 | 88.0 | 88.3 | 95.7 | 84.0 | 45.3 | 86.9 | 96.0 | 31.1 | 96.0 | 59.2 |
| PC=1 TR=2 OD=16 | 88.0 | 88.3 | 95.7 | 84.6 | 48.4 | 86.9 | 98.6 | 32.2 | 95.7 | 42.3 |
| PC=1 TR=2 OD=4 SEP=0.3 | 82.3 | 83.5 | 95.4 | 79.2 | 28.5 | 80.3 | 94.9 | 32.8 | 94.9 | 52.9 |
| PC=1 TR=2 OD=4 SEP=0.5 | 92.3 | 94.6 | 95.4 | 79.2 | 28.8 | 82.1 | 94.9 | 32.8 | 94.9 | 54.0 |
| PC=1 TR=2 OD=4 SEP=0.5 SQ=0.5 | 92.9 | 94.0 | 96.0 | 88.3 | 42.7 | 87.2 | 96.0 | 64.4 | 99.1 | 56.7 |
| PC=1 TR=2 OD=4 SEP=0.5 OF=0.5 | 92.3 | 94.6 | 95.4 | 79.5 | 28.8 | 82.1 | 94.9 | 32.8 | 94.9 | 53.5 |
| PC=1 TR=2 OD=4 SEP=0.5 IC=30 IP=1 IS=0.5 | 91.7 | 94.6 | 96.0 | 80.6 | 38.5 | 84.0 | 97.4 | 30.2 | 94.6 | 54.6 |
| PC=1 TR=2 OD=4 SEP=0.5 OM=2 OF=0.3 | 94.3 | 95.4 | 97.4 | 89.2 | 30.8 | 61.8 | 95.2 | 36.5 | 93.7 | 53.8 |
| PC=1 TR=2 OD=4 SQ=0.5 | 89.7 | 89.5 | 96.0 | 90.3 | 43.3 | 88.3 | 96.0 | 64.4 | 99.1 | 61.7 |
| PC=1 TR=2 OD=4 SQ=0.25 | 92.9 | 90.6 | 96.3 | 92.0 | 53.0 | 90.9 | 96.3 | 71.2 | 99.7 | 58.1 |
| PC=1 TR=2 OD=8 SQ=0.5 | 90.9 | 89.5 | 96.3 | 90.9 | 53.6 | 90.3 | 97.2 | 76.6 | 100.0 | 57.7 |
| PC=1 TR=2 OD=8 SQ=0.25 | 92.9 | 90.6 | 96.6 | 92.0 | 63.5 | 90.9 | 98.9 | 82.9 | 100.0 | 58.3 |
| PC=1 TR=2 OD=4 SQ=0.5 SEP=0.6 | 94.9 | 96.6 | 96.0 | 88.3 | 41.9 | 87.2 | 96.0 | 64.4 | 99.1 | 57.1 |
| PC=1 TR=2 OD=4 SQ=0.5 SEP=0.6 OM=2 OF=0.3 | 96.3 | 97.7 | 97.4 | 95.7 | 36.5 | 89.7 | 96.0 | 65.2 | 99.1 | 59.2 |
| PC=1 TR=2 OD=4 SQ=0.5 SEP=0.6 DS=1 | 94.6 | 97.2 | 96.6 | 89.5 | 48.7 | 87.2 | 96.3 | 66.7 | 99.4 | 57.1 |
| PC=1 TR=2 OD=4 SQ=0.5 SEP=0.6 IC=100 IP=1 IS=0.5 | 94.6 | 96.6 | 96.6 | 88.9 | 43.0 | 87.2 | 98.6 | 64.7 | 99.1 | 61.0 |
| PC=1 TR=2 OD=4 SQ=0.5 SEP=0.6 IC=400 | 94.9 | 96.6 | 96.6 | 88.6 | 38.7 | 87.2 | 96.3 | 63.0 | 99.1 | 72.7 |
| PC=1 TR=2 OD=4 SQ=0.5 SEP=0.6 MC=25 | 94.9 | 96.6 | 96.0 | 88.3 | 41.9 | 87.2 | 96.0 | 64.4 | 99.1 | 57.1 |
| PC=1 TR=2 OD=4 SQ=0.5 SEP=0.6 AR=32 | 94.9 | 96.6 | 97.2 | 88.3 | 41.9 | 87.2 | 95.7 | 63.2 | 99.1 | 57.1 |

| variant | peace-busy-slots | peace-slow | peace-busy-liquidity | slots30 | slots30-1x | slots30-1x_s114 | liquidity-medium | liquidity-medium-1x | liquidity-1x | j:204:sybils-short-expiry-1x | l:204:slow-jam-1x |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| PC=1 TR=2 OD=8 SQ=0.5 Q=0.3 SEP=0.6 | 94.6 | 96.6 | 96.3 | 89.2 | 50.7 | 89.2 | 97.2 | 76.6 | 100.0 | 55.8 | 88.4 |
| PC=1 TR=2 OD=8 SQ=0.5 Q=0.3 SEP=0.6 CF=0.15 | 94.6 | 96.9 | 96.3 | 89.5 | 51.3 | 89.2 | 97.2 | 76.6 | 100.0 | 55.8 | 82.9 |
| PC=1 TR=2 OD=8 SQ=0.5 Q=0.3 SEP=0.6 OB=2 | 96.9 | 97.7 | 96.6 | 91.7 | 42.2 | 90.6 | 97.2 | 78.6 | 100.0 | 55.8 | 85.6 |
| PC=1 TR=2 OD=8 SQ=0.5 Q=0.3 SEP=0.6 OB=2 PR=1 | 96.9 | 97.7 | 96.6 | 91.7 | 44.4 | 90.6 | 97.2 | 80.3 | 100.0 | 41.9 | 87.9 |
| PC=1 TR=2 OD=8 SQ=0.5 Q=0.3 SEP=0.6 SP=0.3 | 94.6 | 96.6 | 96.3 | 89.2 | 50.7 | 89.2 | 97.2 | 76.6 | 100.0 | 55.8 | 88.4 |
| PC=1 TR=2 OD=8 SQ=0.5 Q=0.3 SEP=0.6 AM=0.3 | 94.6 | 96.6 | 96.3 | 89.5 | 50.7 | 89.2 | 97.2 | 76.6 | 100.0 | 55.8 | 99.8 |
| PC=1 TR=2 OD=8 SQ=0.5 Q=0.3 SEP=0.6 DS=0.9 | 94.6 | 97.2 | 96.6 | 89.7 | 52.4 | 89.2 | 98.0 | 78.3 | 100.0 | 53.8 | 88.4 |

| variant | peace-large-swap | peace-crowd | peace-swaps | base-fee-1x | slow-new | slow-short-warmup | short-hold-1x | slots30-1x_n40 | slots30-1x_b0.1 | liquidity-1x_b10 | b:202:sybils-short-expiry-10x | b:201:sink-10x | b:201:short-holds-10x | b:201:liquidity-jam-10x | l:203:sybils-short-expiry-1x | l:201:sybils-short-expiry-10x | j:204:slow-jam | j:204:neighbor-reputation-1x | j:204:short-holds-1x | j:203:slow-jam-10x |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 50.0 | 67.5 | 62.5 | 57.8 | 91.6 | 99.2 | 90.9 | 11.7 | 51.9 | 28.2 | 54.5 | 98.0 | 97.2 | 94.9 | 78.4 | 35.2 | 96.7 | 77.1 | 86.5 | 100.0 |
| PC=1 TR=2 OD=8 SQ=0.5 Q=0.3 | 100.0 | 67.5 | 62.5 | 59.0 | 92.1 | 99.2 | 99.1 | 35.9 | 77.5 | 94.0 | 54.3 | 99.6 | 98.4 | 40.4 | 62.2 | 41.1 | 100.0 | 82.5 | 88.8 | 100.0 |
| PC=1 TR=2 OD=8 SQ=0.5 Q=0.3 SEP=0.6 VM=4 | 100.0 | 67.5 | 62.5 | 100.0 | 92.1 | 98.4 | 98.9 | 36.5 | 73.5 | 94.0 | 58.8 | 99.6 | 98.2 | 50.4 | 53.0 | 40.0 | 99.4 | 62.1 | 74.6 | 100.0 |

| variant | slots30-1x_u1 | liquidity-1x_u1 | liquidity-1x_u1_b3 | b:201:liquidity-jam-10x | l:203:sybils-short-expiry-1x | l:205:sybils-short-expiry-1x | j:204:neighbor-reputation-1x | j:204:short-holds-1x |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 25.9 | 82.1 | 59.3 | 94.9 | 78.4 | 82.5 | 77.1 | 86.5 |
| VM=4 | 25.9 | 82.1 | 59.3 | 94.9 | 54.3 | 79.8 | 69.8 | 87.1 |
| PC=1 TR=2 Q=0.3 OD=8 | 45.9 | 52.4 | 49.3 | 77.2 | 59.0 | 56.7 | 78.5 | 89.8 |
| PC=1 TR=2 Q=0.3 SQ=0.5 | 24.2 | 61.3 | 43.3 | 96.7 | 79.7 | 85.0 | 82.1 | 89.8 |
| PC=1 TR=2 Q=0.3 OD=8 SQ=0.5 | 51.6 | 53.6 | 52.7 | 40.4 | 62.2 | 61.2 | 82.5 | 88.8 |
| PC=1 TR=2 Q=0.3 OD=8 SQ=0.5 PL=0.95 | 53.6 | 50.1 | 49.3 | 63.2 | 62.2 | 62.5 | 86.5 | 87.7 |
| PC=1 TR=2 Q=0.3 OD=8 SQ=0.5 SEP=0.6 | 47.0 | 53.6 | 52.7 | 40.4 | 69.4 | 64.9 | 69.0 | 81.7 |
| PC=1 TR=2 Q=0.3 OD=8 SQ=0.5 IC=400 | 48.1 | 53.6 | 52.7 | 40.4 | 61.3 | 61.2 | 83.8 | 84.6 |
| PC=1 TR=2 Q=0.3 OD=4 SQ=1 | 42.7 | 52.4 | 51.3 | 94.7 | 66.5 | 81.7 | 79.4 | 89.2 |
| PC=1 TR=2 Q=0.3 OD=8 SQ=1 PL=0.9 | 50.7 | 49.3 | 47.3 | 80.1 | 58.5 | 56.7 | 84.6 | 89.0 |

| variant | peace-busy-slots | peace-slow | slots30 | slots30-1x | slots30-1x_u1_n40 | slots30-1x_s114 | slots-1x_u1 | liquidity-medium | liquidity-medium-1x | liquidity-1x_u1 | liquidity-1x_u1_w40000_b0.3 | b:201:liquidity-jam-10x | l:203:sybils-short-expiry-1x | j:204:sybils-short-expiry-1x | j:204:neighbor-reputation-1x |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 86.9 | 85.8 | 79.2 | 27.1 | 12.0 | 64.4 | 100.0 | 78.3 | 20.2 | 82.1 | 87.7 | 94.9 | 78.4 | 54.4 | 77.1 |
| PC=1 TR=2 Q=0.3 IN=150 | 88.0 | 88.3 | 84.0 | 45.3 | 33.3 | 76.6 | 100.0 | 86.0 | 20.8 | 82.1 | 88.3 | 95.9 | 75.6 | 61.0 | 78.5 |
| PC=1 TR=2 Q=0.3 IN=150 SQ=1 PL=0.9 | 88.3 | 88.3 | 87.5 | 50.7 | 41.0 | 81.8 | 100.0 | 86.3 | 27.4 | 86.6 | 90.3 | 96.5 | 77.3 | 65.6 | 84.6 |
| PC=1 TR=2 Q=0.3 IN=150 SEP=0.6 | 92.6 | 96.0 | 81.5 | 39.3 | 35.6 | 74.4 | 100.0 | 86.0 | 20.8 | 82.1 | 88.3 | 95.9 | 75.0 | 61.0 | 78.5 |
| PC=1 TR=2 Q=0.3 IN=150 SQ=1 PL=0.9 SEP=0.6 | 92.9 | 96.0 | 84.0 | 46.2 | 41.9 | 76.9 | 100.0 | 86.3 | 27.4 | 86.6 | 90.3 | 96.5 | 76.3 | 65.6 | 84.6 |
| PC=1 TR=2 Q=0.3 IN=150 SQ=1 PL=0.9 SEP=0.6 IC=100 IP=1 IS=0.5 | 93.2 | 96.0 | 84.3 | 45.3 | 39.0 | 85.2 | 100.0 | 98.6 | 18.8 | 84.9 | 98.5 | 90.2 | 78.8 | 88.8 | 85.6 |
| PC=1 TR=2 Q=0.3 IN=150 SQ=1 PL=0.9 SEP=0.6 IC=100 | 93.2 | 96.0 | 84.3 | 45.3 | 41.9 | 78.1 | 100.0 | 93.7 | 20.5 | 87.5 | 94.4 | 97.6 | 78.2 | 84.2 | 82.7 |

| variant | peace-busy-liquidity | peer-hold_s15 | peer-hold_s30_h200 | peer-hold_h200 | base-fee-1x | quiet-medium | sink | slots-1x_w40000 | b:202:sybils-short-expiry-10x | b:201:sybils-short-expiry-1x | b:201:sink-10x | b:201:short-holds-10x | b:202:sybils-liquidity-1x | h:202:surge-10x | h:201:forged-headroom-1x | l:201:sybils-short-expiry-10x | l:204:slow-jam-1x | l:205:liquidity-jam | l:203:withheld-settles | j:204:stall | j:204:slow-jam | j:204:short-holds-1x |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 95.2 | 24.8 | 75.8 | 100.0 | 57.8 | 96.9 | 99.7 | 100.0 | 54.5 | 98.4 | 98.0 | 97.2 | 100.0 | 100.0 | 100.0 | 35.2 | 82.7 | 57.5 | 72.7 | 96.0 | 96.7 | 86.5 |
| PC=1 TR=2 Q=0.3 IN=150 SQ=1 PL=0.9 SEP=0.6 | 95.7 | 97.2 | 60.7 | 100.0 | 58.7 | 97.4 | 100.0 | 100.0 | 62.9 | 99.4 | 99.2 | 97.4 | 100.0 | 100.0 | 100.0 | 40.0 | 82.9 | 66.8 | 66.4 | 97.9 | 100.0 | 89.2 |
| PC=1 TR=2 Q=0.3 IN=150 SQ=1 PL=0.9 SEP=0.6 IC=100 | 96.0 | 97.2 | 61.3 | 100.0 | 58.7 | 97.7 | 100.0 | 100.0 | 59.8 | 99.4 | 99.2 | 97.6 | 100.0 | 100.0 | 100.0 | 40.7 | 83.1 | 66.8 | 66.5 | 97.9 | 100.0 | 83.5 |
