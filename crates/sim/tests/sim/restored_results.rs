//! A restored sender or receiver learns of a registration, a fulfill or a settle that concerns the lost period.

use sablewire_api::{
    CommandError,
    HoldAction::{Settle, Wait},
    HtlcState, InvoiceStatus, OUTCOME_UNKNOWN, PaymentStatus,
};
use sablewire_proto::{Tick, ledger::LedgerEvent, wire::PeerMessage};
use sablewire_scenario::FaultAction::{EmptyDisk, Isolate, Kill, Pause, PowerLoss};
use sablewire_sim::{LEDGER, Payload};
use sablewire_store::{Segment, Storage, Wal};

use crate::support::*;

#[test]
fn fulfill_does_not_settle_a_payment_that_expired_in_the_lost_period() {
    for restore in list_revealed_restores() {
        let mut world = start_line();
        drop_messages(&mut world, B, A);
        let payment_hash = send_payment(&mut world, &[A, B], Settle, 0);
        world.back_up_disk(A);
        world.inject_fault(B, Isolate, 200 * TICK_MS);
        wait_for_status(&mut world, A, payment_hash, PaymentStatus::Failed);
        restore_disk(&mut world, A, restore, 100 * TICK_MS);
        // The fulfill must precede the expiry statement.
        let answers = capture_messages(&mut world, |envelope| {
            envelope.target == A && matches!(envelope.payload, Payload::Event(LedgerEvent::Registry(_)))
        });
        wait_until(&mut world, |world| {
            world
                .find_switch(A)
                .is_some_and(|switch| switch.list_htlcs().any(|view| view.state == HtlcState::Fulfilled))
        });
        world.set_interceptor(|_, _| true);
        answers.take().into_iter().for_each(|answer| world.inject_payload(LEDGER, A, answer));
        assert_promises(&mut world);
        assert_eq!(count_results(&world, PaymentStatus::Settled), 0);
        assert_gain(&world, A, 0);
    }
}

/// B claims the HTLC through the registry and loses that. A, which is restored too, repeats the add without its onion.
#[test]
fn paid_htlc_without_a_valid_onion_leaves_no_invoice_open() {
    for restore in list_restores() {
        let mut world = start_line();
        let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
        world.back_up_disk(B);
        drop_messages(&mut world, B, A);
        pay_invoice(&mut world, &[A, B], &invoice, None);
        world.back_up_disk(A);
        wait_until(&mut world, |world| get_invoice_status(world, B, &invoice) == InvoiceStatus::Settled);
        restore_disk(&mut world, B, restore, 0);
        restore_disk(&mut world, A, Restore::Backup, 0);
        let invalid_onion_count = count_invalid_onions(&mut world);
        assert_promises(&mut world);
        assert_eq!(invalid_onion_count.get(), 1);
        assert_gain(&world, B, 1);
        assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::OutcomeUnknown);
    }
}

#[test]
fn invoice_that_only_a_payout_pays_does_not_stay_open() {
    for restore in list_restores() {
        let mut world = start_line();
        let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
        world.back_up_disk(B);
        pay_invoice(&mut world, &[A, B], &invoice, None);
        drop_messages(&mut world, A, B);
        world.run_for(500);
        assert_eq!((get_header(&world, A, AB).transferred, get_balance(&world, B, AB)), (AMOUNT, DEPOSIT));
        restore_disk(&mut world, B, restore, 1000);
        world.close_channel(A, AB, true);
        assert_promises(&mut world);
        assert_gain(&world, B, 1);
        assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::OutcomeUnknown);
    }
}

/// A shows the forgotten release after the expiry, and its removal arrives only after `max_stall_ticks`.
#[test]
fn registration_of_a_released_htlc_settles_no_invoice_and_closes_no_channel() {
    for (has_later_record, restore) in combine_cases([true, false], list_revealed_restores()) {
        let mut world = start_line_with_registrant(|config| config.switch.max_stall_ticks = Some(200));
        let invoice = create_swap_invoice(&mut world, B, Wait);
        stage_plain_lock(&mut world, &[A, B], &invoice, Some(Tick(100)));
        let lock = get_lock(&world, A, AB);
        world.run_for(20);
        // A later record shows that the acceptance was durable.
        if has_later_record {
            create_invoice(&mut world, B, build_request(Wait, 0));
        }
        world.back_up_disk(B);
        capture_messages(&mut world, |envelope| matches!(envelope.payload, Payload::Peer(PeerMessage::Update(_))));
        cancel_invoice(&mut world, B, invoice.payment_hash);
        wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Failed);
        register_swap_preimage(&mut world);
        assert!(world.get_ledger_state().is_registered_in_time(&lock));
        world.partition_hosts(A, B, 150 * TICK_MS);
        restore_disk(&mut world, B, restore, 0);
        world.run_for(1000);
        let result =
            world.execute_command(B, |switch| switch.settle_invoice(&invoice.payment_hash, Some(SWAP_PREIMAGE)));
        // Only a missed grant withdraws the acceptance in the last record.
        match (has_later_record || restore == Restore::Backup, get_invoice_status(&world, B, &invoice), result) {
            (true, InvoiceStatus::Accepted, Some(Err(CommandError::Unavailable(_))))
            | (false, InvoiceStatus::OutcomeUnknown, Some(Err(CommandError::Conflict(_)))) => {}
            unexpected => panic!("{unexpected:?}"),
        }
        wait_for_tick(&mut world, Tick(400));
        let incoming = get_channel(&world, B, AB).incoming;
        assert!(incoming.release.body.contains(incoming.proof.htlcs[0].id));
        reconnect_hosts(&mut world, A, B);
        assert_promises(&mut world);
        assert_ne!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Settled);
        assert_gain(&world, B, 0);
        assert!(is_open(&world, AB));
    }
}

#[test]
fn repeated_request_is_not_failed_while_the_receiver_is_down() {
    for restore in list_restores().map(Some).chain([None]) {
        let mut world = start_line();
        let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
        world.run_for(1000);
        world.back_up_disk(A);
        pay_with_retries(&mut world, A, &invoice).unwrap();
        world.run_for(1000);
        assert_gain(&world, C, 1);
        world.inject_fault(C, Kill, 20_000);
        match restore {
            Some(restore) => restore_disk(&mut world, A, restore, 0),
            None => world.inject_fault(A, EmptyDisk, 0),
        }
        world.run_for(1000);
        assert_eq!(pay_with_retries(&mut world, A, &invoice).unwrap().attempt_count, 0);
        world.run_for(10_000);
        assert_result(&world, A, invoice.payment_hash, PaymentStatus::Pending, OUTCOME_UNKNOWN);
        assert_promises(&mut world);
        assert_gain(&world, C, 1);
    }
}

#[test]
fn invoice_that_was_cancelled_in_the_lost_period_is_not_payable() {
    for restore in list_revealed_restores() {
        let mut world = start_line();
        let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
        world.back_up_disk(C);
        cancel_invoice(&mut world, C, invoice.payment_hash);
        assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Cancelled);
        restore_disk(&mut world, C, restore, 0);
        world.run_for(1000);
        pay_with_retries(&mut world, A, &invoice).unwrap();
        assert_promises(&mut world);
        assert_result(&world, A, invoice.payment_hash, PaymentStatus::Failed, "invoice_outcome_unknown");
        assert_gain(&world, C, 0);
    }
}

#[test]
fn invoice_that_settled_after_the_backup_is_unknown_while_the_peer_is_paused() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    world.back_up_disk(C);
    pay_with_retries(&mut world, A, &invoice).unwrap();
    wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Settled);
    world.inject_fault(B, Pause, 5000);
    restore_disk(&mut world, C, Restore::Backup, 0);
    for duration_ms in [0, 4000] {
        world.run_for(duration_ms);
        assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::OutcomeUnknown);
        assert!(get_info(&world, C).is_stale);
    }
    assert_promises(&mut world);
    assert!(!get_info(&world, C).is_stale);
    assert_gain(&world, C, 1);
}

#[test]
fn late_evidence_of_a_known_loss_keeps_the_invoices_from_before_a_restart() {
    for (action, is_closed) in combine_cases([Kill, PowerLoss], [false, true]) {
        let mut world = start_line();
        world.back_up_disk(B);
        send_payment(&mut world, &[B, C], Settle, 0);
        world.run_for(1000);
        world.inject_fault(C, action, 20_000);
        restore_disk(&mut world, B, Restore::Backup, 0);
        world.run_for(1000);
        if is_closed {
            world.close_channel(B, BC, true);
        }
        let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
        world.run_for(10_000);
        world.inject_fault(B, action, 0);
        wait_until(&mut world, |world| world.find_switch(B).is_some_and(|switch| !switch.get_info().is_stale));
        assert!(get_info(&world, B).has_lost_data);
        pay_invoice(&mut world, &[A, B], &invoice, None);
        assert_promises(&mut world);
        assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Settled);
    }
}

#[test]
fn repeated_request_is_not_failed_because_of_a_clock_error() {
    for (receiver_step_ms, sender_step_ms) in [(4000, 0), (0, -4000)] {
        let mut world = start_line();
        world.back_up_disk(A);
        world.run_for(5000);
        world.step_wall_clock(C, receiver_step_ms);
        let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
        pay_with_retries(&mut world, A, &invoice).unwrap();
        world.run_for(1000);
        assert_gain(&world, C, 1);
        world.inject_fault(C, Kill, 20_000);
        world.step_wall_clock(A, sender_step_ms);
        restore_disk(&mut world, A, Restore::Backup, 0);
        world.run_for(3000);
        world.inject_fault(A, Kill, 0);
        world.run_for(3000);
        pay_with_retries(&mut world, A, &invoice).unwrap();
        world.run_for(15_000);
        assert_result(&world, A, invoice.payment_hash, PaymentStatus::Pending, "outcome_unknown");
    }
}

#[test]
fn retry_that_finds_its_own_expired_attempt_fails_after_a_restore() {
    let mut world = start_network(&[[A, B], [B, C], [A, D], [D, C]], |_| {});
    world.inject_fault(A, EmptyDisk, 0);
    world.run_for(5000);
    world.inject_fault(D, Kill, 7000);
    world.run_for(6000);
    let invoice = create_invoice(&mut world, C, build_request(Settle, 500));
    pay_with_retries(&mut world, A, &invoice).unwrap();
    wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Accepted);
    world.inject_fault(B, Kill, 40_000);
    world.partition_hosts(C, sablewire_sim::LEDGER, 30_000);
    world.run_for(30_000);
    assert_result(&world, A, invoice.payment_hash, PaymentStatus::Failed, "invoice_payment_pending");
    assert_promises(&mut world);
}

#[test]
fn expired_attempt_does_not_hide_a_lost_payment_on_a_stale_channel() {
    let mut world = start_network(&[[A, B], [B, C], [A, D], [D, C], [A, E], [E, C]], |_| {});
    world.back_up_disk(A);
    world.step_wall_clock(C, 60_000);
    let invoice = create_invoice(&mut world, C, build_request(Wait, 0));
    pay_invoice(&mut world, &[A, B, C], &invoice, Some(Tick(2200)));
    wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Accepted);
    world.partition_hosts(A, B, 100_000);
    restore_disk(&mut world, A, Restore::Backup, 0);
    world.run_for(58_000);
    world.partition_hosts(A, E, 7000);
    world.run_for(6000);
    world.inject_fault(D, Pause, 30_000);
    pay_with_retries(&mut world, A, &invoice).unwrap();
    world.run_for(30_000);
    assert_eq!(world.find_switch(A).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap().attempt_count, 2);
    assert_result(&world, A, invoice.payment_hash, PaymentStatus::Pending, OUTCOME_UNKNOWN);
}

#[test]
fn backup_after_a_restart_without_the_ledger_keeps_the_last_result() {
    let mut world = start_line();
    let payment_hash = send_payment(&mut world, &[A, B], Settle, 0);
    world.partition_hosts(A, LEDGER, 2000);
    world.inject_fault(A, Kill, 0);
    world.run_for(1000);
    world.back_up_disk(A);
    restore_disk(&mut world, A, Restore::Backup, 0);
    assert_promises(&mut world);
    assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Settled);
}

#[test]
fn stale_disk_keeps_the_durable_results_of_joined_records() {
    let mut world = start_line();
    let payment_hashes = [(); 3].map(|()| send_payment(&mut world, &[A, B], Settle, 0));
    create_invoice(&mut world, A, build_request(Settle, 0));
    world.back_up_disk(A);
    restore_disk(&mut world, A, Restore::Backup, 100);
    // The tail of a host daemon is recovered as one record.
    let mut disk = world.get_disk(A).clone();
    let (_, stored) = Wal::open_storage(disk.clone(), world.config.wal, 1).unwrap();
    assert!(stored.snapshot.is_none() && stored.records.len() > 3);
    [Segment::Even, Segment::Odd].into_iter().for_each(|segment| disk.truncate_segment(segment, 0).unwrap());
    Wal::open_storage(disk, world.config.wal, 1).unwrap().0.append(&stored.records.concat()).unwrap();
    assert_promises(&mut world);
    assert_eq!(payment_hashes.map(|payment_hash| get_status(&world, A, payment_hash)), [PaymentStatus::Settled; 3]);
}

/// Returns the status of an invoice from between a loss and a `restart`, after the close of a channel that was not rebuilt.
pub fn close_stale_channel_after_restart(restart: sablewire_scenario::FaultAction) -> InvoiceStatus {
    let mut world = start_network(&[[A, B]], |_| {});
    assert_route_is_usable(&mut world, &[A, B]);
    let outage_ms = get_dispute_window_ms(&world) + 20_000;
    world.partition_hosts(A, B, outage_ms);
    world.inject_fault(A, EmptyDisk, 0);
    world.run_for(3000);
    let invoice = create_invoice(&mut world, A, build_request(Settle, 0));
    world.inject_fault(A, restart, 0);
    world.run_for(3000);
    world.close_channel(B, AB, true);
    world.run_for(outage_ms);
    assert_promises(&mut world);
    get_invoice_status(&world, A, &invoice)
}

#[test]
fn payout_after_a_witnessed_restart_shows_no_new_loss() {
    assert_eq!(close_stale_channel_after_restart(Kill), InvoiceStatus::Open);
}
