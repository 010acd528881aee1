# Review of the simulator tests for the rewritten switch

The rewrite changed what several tests must expect, and gave every regression seed another schedule. A fault test may be replaced
only by one as strict, so a model that wrote none of the switch ported the tests, and judged each new value by promises 7 and 8.

## Three kinds of restore

In the release, the simulator's `StaleDisk` was a loss that the node did not know of. It is now a restore that the node knows of, so
the tests compiled and passed while testing an easier case. The existing tests of it now run with three kinds: a backup, a rollback
that the ledger reveals, and a rollback that only a peer or a close can reveal. That exposed the first two findings below.

Eight tests omit the third kind, because promise 8 starts only once something has revealed the loss. **The release passed them with a
hidden loss.** This is the cost of not treating a restart as a restore.

| tests | with a hidden rollback |
| --- | --- |
| `paid_payment_of_a_backup_does_not_fail_*` (2), `paid_retry_is_not_failed_while_its_peer_is_silent`, `paid_retry_is_not_failed_when_the_first_attempt_expires` | A paid payment is reported `failed` |
| `paid_hold_is_not_cancelled_*` (2) | A paid invoice is reported `cancelled` |
| `forward_that_settled_in_the_lost_period_is_not_listed_as_failed` | It is listed as failed if the upstream peer is silent |
| `backup_does_not_revive_a_failed_payment` | The payment searches for a route again |

## Changed expectations

| test | release | now | judgement |
| --- | --- | --- | --- |
| `late_proof_that_misses_the_dispute_window_is_booked_as_income`, now `payer_that_misses_the_dispute_window_pays_by_a_late_settle` | The forwarder keeps the amount | The receiver is paid | The old value broke promise 7. Further proofs no longer exist, so the missed proof is an undelivered one |
| `late_settles_survive_a_crash_at_each_write_boundary`, `late_settle_is_paid_after_a_data_loss_on_another_channel`, `forwarder_pays_on_its_closing_channel_after_a_late_registration` | The payout has the amount | Exactly one late settle for each HTLC, and the same total funds | Equal. The first now covers every boundary, not 15 |
| `fulfill_on_a_closing_channel_*` | `failed`, unpaid | `settled`, paid late | Both are true |
| `repeated_fulfills_on_a_closing_channel_*` | One claim | None, and one after a restore | The bound remains |
| `payout_is_split_into_the_unseen_settles_and_upfront_fees` | The unpaid invoice is `cancelled` | `accepted` | Its preimage is revealed, so a late settle could contradict `cancelled`. It never becomes final |
| `data_loss_disables_only_the_unresolved_invoices_of_the_backup` | The held invoice is unknown | `settled` | It was paid, and the peer lists that settle |
| `open_invoice_of_a_backup_is_unknown_*` | An unpaid one returns to `open` or `cancelled` | Unknown for good | The lost period may have cancelled it |
| `backup_does_not_revive_a_failed_payment` | `channel_unconfirmed`, then `failed` | `pending`, then `outcome_unknown`, with no add | True, but less informative |
| `unmatched_settle_survives_a_restart` | A success fee | `surplus_msat` | An amount is no fee |
| `repeated_payment_of_a_lost_invoice_*` | A settled forward without a fee | No forward, no fee, `surplus_msat` | Nothing was forwarded |
| `false_data_loss_claim_disables_*` | The invoice that the claim could pay | None | An unproven claim affects only its channel |
| `force_close_from_a_backup_waits_for_the_peer` | The alert `DataLoss` | `StaleDisk`, then `DataLoss` | Equal |
| `restored_htlcs_of_one_hash_are_paired_by_their_terms`, now `orphans_of_one_plain_lock_cost_the_forwarder_nothing` | Each sender gets its own outcome | Both are charged, and the forwarder keeps one amount | **Worse than the release.** It needs two payers of one plain lock and a lost disk, and follows from no longer pairing by fees |

## Changed set-ups

| test | change | reason |
| --- | --- | --- |
| The onion replays, `second_payer_of_a_registered_invoice_awaits_a_delayed_release`, `each_cheat_is_observable_*` | A swap invoice | Only a plain lock is shared |
| `data_loss_claims`, `random_peers` | The forged `Reestablish` has `recent_settles` | The node otherwise ignores the claim, and the tests pass without reaching the rule |
| `restored_payee_keeps_a_forwarded_add_*` | The payer is restored, not restarted | Only a stale node erases onions |
| `storage_levels_off_under_steady_load` | 512 settles come first. The limit of 25% is unchanged | The list of recent settles grows to that length, by about 80 bytes each |
| `repeated_payment_is_unknown_if_the_receiver_has_lost_data_too` | The backup is 1 s later | At time 0 a new node has not yet stored that its channels are verified, so a hidden rollback looks like its first start |
| `schedules_that_variants_replace_violate_no_promise` | Removed | The campaign has no variants |

## The seed lists

Each situation comes from the test's name, the journal and the commit that added the seeds; the seeds were not traced. Each new test
asserts a message or a state that shows its situation before it asserts the result.

| seed list | explicit schedule |
| --- | --- |
| `acknowledgement_of_an_uncommitted_proof_is_ignored` | The same name in `peer_input` |
| `cheater_may_adopt_its_forged_proof_of_any_sequence` | The same name in `data_loss_claims` |
| `restored_forwarder_claims_a_registration_that_is_timely_only_upstream` | The same name in `restored_forwards` |
| `registry_answer_is_ignored_for_a_reused_htlc_id` | The same name in `forked_backups` |
| `peer_that_lost_its_shutdown_causes_no_violation` | The same name in `data_loss` |
| `update_in_transit_supersedes_a_forked_backup` | The same name in `forked_backups` |
| `reestablish_may_show_a_forked_proof_in_the_cycle_of_its_rebuild` | The same name in `forked_backups` |
| `settle_of_a_refused_htlc_is_logged` | `registrations::settle_of_a_refused_htlc_is_booked_as_surplus` |
| `payout_surplus_is_attributed_to_the_unseen_updates` | `reports::payout_is_split_into_the_unseen_settles_and_upfront_fees` |
| `another_attempt_may_have_the_header_of_a_lost_update` | The same name in `forked_backups` |
| `backup_does_not_revive_an_add_whose_incoming_htlc_was_failed` | `data_loss::second_restore_does_not_revive_an_add_whose_incoming_htlc_was_failed` |
| `settle_of_a_deferred_forward_is_booked` | `data_loss::unmatched_settle_survives_a_restart` |
| `delivered_release_supersedes_a_forked_backup` | The same name in `forked_backups` |
| `rebuild_adopts_the_release_of_the_peer` | `data_loss::rebuild_adopts_the_release_in_the_reestablish` |
| `restored_htlc_is_not_paired_with_another_attempt_or_pass` | `restored_forwards::restored_htlc_is_not_paired_with_another_attempt`, `restored_forwards::restored_htlc_is_not_paired_with_another_pass` |
| `ping_does_not_precede_a_delayed_retransmission` | `restored_forwards::ping_does_not_precede_a_retransmission` |
| `ledger_keeps_the_first_of_two_final_proofs` | The same name in `forked_backups` |
| `copied_onion_may_be_forwarded_instead_of_the_original` | `cheaters::copied_onion_is_forwarded_once_instead_of_the_original` |
| `peer_does_not_wait_for_a_superseded_proof` | The same name in `forked_backups` |
| `checker_follows_parallel_channels_and_forked_histories` | `cheaters::copied_onion_is_forwarded_once_instead_of_the_original`, `forked_backups::held_htlc_may_reuse_the_id_and_expiry_of_a_lost_forward`, `forked_backups::stale_final_proof_that_settles_more_than_a_later_one_is_paid` |
| `slow_heartbeat_does_not_delay_an_expiry` | The same name in `clocks` |
| `fulfill_does_not_settle_a_payment_that_expired_in_the_lost_period` | The same name in `restored_results` |
| `registration_does_not_pay_an_attempt_whose_release_is_announced` | The same name in `registrations` |
| `paid_htlc_without_a_valid_onion_leaves_no_invoice_open` | The same name in `restored_results` |
| `unexplained_payout_leaves_no_invoice_open` | `reports::receipts_in_the_lost_period_are_not_income_after_the_peers_force_close` |
| `registration_settles_no_invoice_whose_htlc_was_released` | `restored_results::registration_of_a_released_htlc_settles_no_invoice_and_closes_no_channel` |
| `failed_forward_that_the_ledger_pays_is_passed_on` | The same name in `registrations` |
| `deferred_credit_ends_with_its_channel_or_htlc` | The same name in `restored_forwards` |
| `false_data_loss_claims_hide_no_payment_on_a_closing_channel` | The same name in `data_loss_claims` |
| `missed_late_proof_disables_no_invoice` | `late_settles::payer_that_misses_the_dispute_window_pays_by_a_late_settle` |
| `registration_settles_no_undelivered_payment` | The same name in `registrations` |
| `invoice_that_only_a_payout_pays_does_not_stay_open` | The same name in `restored_results` |
| `rebuild_causes_no_force_close` | `forked_backups::abandoned_removal_causes_no_force_close`, `restored_results::registration_of_a_released_htlc_settles_no_invoice_and_closes_no_channel`, `registrations::registration_does_not_pay_an_attempt_whose_release_is_announced` |

Seed 41794873 was traced on the release. A forwarder saw a settle only in the payout of its incoming channel, one tick before its outgoing
channel paid out, and took the amount that it kept for a lost receipt. It is now
`late_settles::settle_that_only_a_payout_shows_is_passed_on_and_disables_no_unpaid_invoice`.

Fifteen rules of the switch were disabled one at a time, and each time at least one of these schedules or the other new tests failed: the limit
of an acknowledgement, the lock comparison of a registry answer, the disconnect after a superseded proof, the agreement and the release in a
`Reestablish`, the repeat of a slow heartbeat, the detection of a forked proof and of a forked release, the wait for an unacknowledged add,
the registration for a restored payment, the late settle, the erasure of onions, the distinction of an unproven claim, the wait of an owed HTLC
for its channel, and the retention clock.

## Findings

| finding | test |
| --- | --- |
| A paid payment that failed during a hidden rollback stayed `failed` after a peer had revealed the loss | `failure_during_a_hidden_rollback_becomes_unknown_once_that_is_revealed` |
| After a hidden rollback, an invoice stayed `open` although a payout or a settle showed its preimage | `invoice_that_only_a_payout_pays_does_not_stay_open` and two others |
| The longest hold that a receiver accepted could not be routed through any forwarder | `hold_is_refused_or_honoured_until_its_shown_deadline` |
| The campaign's onion replay had no effect on attempt locks, because the cheater's own switch refused the hash | `copied_onion_is_forwarded_once_instead_of_the_original` replays one |
