# K351: jams that forfeit nothing, or earn what they forfeit

**Not fixed.** These variants of [K346](K346.md) last for as long as the attacker pays. Each costs 20 to 50 times the revenue that it denies. Figures are infrequent victims' retention, simulated.

| variant | victims | why |
| --- | ---: | --- |
| Jams of half the median amount, after purchases with the same hold | 41 | Each earns a payment and forfeits at most one. The attacker is then a customer whose load exceeds the channel |
| Jams marked as parts or reservations that fail after 950 ms, each beside a prompt payment | 40 | Their grace period is 1 s. Emulated with `resolution_period_ms = 4000` |
| Holds under 250 ms | Not run | No grace period is that short. It needs 1,000 prepaid jams a second |

A shorter grace period for parts was rejected on paper. Anybody with a shop's invoices could then drain its reputation with incomplete sets, for less.

The first variant is now the case `infrequent-usual-jams-1x`. [The new prices](funded-jams.md) leave it 44 on the five later seeds. The others were not run again.
