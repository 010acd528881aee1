# K6: a forwarder on slow links pays much of its income for registrations

**Found by** the experiment `realistic-links` ([payment-flow.md](payment-flow.md)). It is open.

**Cause.** A forwarder registers whenever its overdue success fees cover the ledger's fee, so the cost is bounded only by those fees. Why the settles
of that run were overdue is unknown.

**Failed attempt.** The forwarder registered only while its lifetime ledger fees stayed within 1% of its income. That moved the cost to the receiver,
which earns no fees: `payer_that_delays_every_settle_does_not_drain_the_forwarder` failed, and so did
`failed_forward_that_the_ledger_pays_is_passed_on`. It was run only in the simulator's directed tests, and is not included.

**Test.** `forwarder_spends_at_most_one_percent_of_its_income_on_delayed_settles` is expected to fail. It simulates overdue settles by dropping fulfills, not by slow links.
