# K21: one idempotency key gave two payments

**Found** as a documented limit, and shown in the simulator. It is partly fixed.

**Cause.** A recovered node took a key that its disk lacked for an unused one. It paid a second upfront fee, or paid an invoice for which that key had been reported as `failed`.

**Fix.** After a known loss, an unknown key gives 409 if its invoice precedes the first grant after that loss. A request without a key still pays. A keyed payment that was accepted before
the grant revealed the loss becomes `outcome_unknown` without an attempt.

The first process stores the time of its grant, at first in the `max_invoice_time` of [K26](K26.md), and since [K344](K344.md) apart from it. A peer or a wrong clock can put that value in the future, so a process never
refuses an invoice that is newer than its own grant. `LostPeriod::end` does not serve: while one channel is stale, every restart extends it.

**Tests.** The simulator's module `lost_keys`, whose `request_that_reaches_two_processes_is_one_payment` was the expected failure. Two process tests and the promise check now require the 409, and
then repeat the request without a key. The campaign's client does the same, and the checker requires that an honest sender has then lost data or had a second process. Of seeds 920,000,000 to 920,099,999, two failed, both without a disk fault and with the symptom of [K319](K319.md), which that build still had.

**Cost.** A first request is refused too if its invoice precedes the grant, or seems to because the receiver's clock is behind. If the node's clock was ahead at that grant, then until that time
its failures are `outcome_unknown`, and each restart refuses the keys of earlier invoices ([K344](K344.md)). A peer with a stale channel can cause the same for an hour. By reading, a request without a key
returns a payment that became `outcome_unknown` without an attempt, so the node can no longer pay that invoice.

**Earlier attempt.** It had a stored entry of its own. It panicked in 2 of 300 seeds, which stopped once `resolve_payment` removed a payment's withheld failure.

**Remains.** A key gives two payments if its invoice is newer than the grant and the request also reaches the superseded process, or if a clock error makes the invoice look newer. The receiver accepts
one of them. `request_that_also_reaches_a_superseded_process_is_one_payment` is the expected failure. A loss that a node recovered from before the upgrade has no stored time, and a hidden rollback refuses no key until it is revealed.
