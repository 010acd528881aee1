# Withheld settles

**Problem.** A fulfilled HTLC stays in its channel until its sender settles, and 483 of them stop unendorsed payments. They held no slot, so nothing was quoted. A forwarder ends them
by registering, but only if their success fees cover that, and at 1 s ticks only after 20 to 40 s. A prepaid tiny jam has no success fee left. [The rules](../docs/admission.md#withheld-settles) change who
pays and when a forwarder claims. The model check has neither fees nor timers, so it already covers them.

| option | verdict |
| --- | --- |
| Detach at the claim deadline | A sender that then settles costs each hop a late settle of 1,000 msat, and so does an honest outage. Not built |
| Register at a loss | A payment of 1 msat would cost its forwarder 100. Not built |
| Count every unsettled HTLC as load | A busy hub always has hundreds, so its customers would be quoted. Not built |
| Count only overdue ones | One burst fills the channel before any is overdue. Not built |
| **Count those that no registration pays for, and quote the registration** | Default fees flag nothing, so the uncongested path has one more comparison |

Simulated at 1 s ticks, on hub-heavy 2 and hubless 2, or bridged 2 for the last step:

| step | newcomers in `ignored-fulfills` | honest fees | newcomers in `infrequent-ignored-fulfills` |
| --- | ---: | ---: | ---: |
| Before | 0, 0 | +0.4, +0.3% | 3, 0 |
| The load, the prepayment in a claim's margin, and claims after 8 s | 100, 100 | +3.6, +4.2% | 37, 33 |
| A pair's own credit replaces the prepayment, and is charged until the settle | 100, 100 | +1.1, +0.3% | 37, 37 |

The second case has base fees, so each jam is registered and pays in full: 889 sat, for 170 to 309 denied. The suite used to spread that fee over the sender's wait, and showed 120.

**Wrong guesses.** The first version counted only fulfilled amounts, so jams in flight passed the limit. It also took two overdue forwards as the unit of cost, and a model tester
spaced them so that each lapsed alone (K363). Under a withheld load, the claim cost is now that of one forward. The table precedes that change.

**What remains.** The load starts at the ninth HTLC, and one burst can take the general bucket before any of it is fulfilled. A channel cannot quote more than half of its fee for 20,000 sat.
