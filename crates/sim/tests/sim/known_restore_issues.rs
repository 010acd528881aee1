//! Expected failures, as in `known_issues`, for restored backups, snapshots and clones.

use sablewire_api::{
    HoldAction::{Settle, Wait},
    InvoiceStatus, PaymentStatus,
};
use sablewire_proto::{
    Tick,
    ledger::{LedgerRequest, Operation},
};
use sablewire_scenario::FaultAction::{EmptyDisk, Kill};
use sablewire_sim::{LEDGER, Payload};

use crate::support::*;

/// B fails the first attempt with an empty disk, and then restores the backup that holds its undelivered successor.
#[test]
#[should_panic(expected = "K30:")]
fn retry_of_a_plain_lock_does_not_charge_a_restored_forwarder() {
    let mut world = start_network(&[[A, B], [B, C], [A, D], [D, C]], |_| {});
    let invoice = create_swap_invoice(&mut world, C, Wait);
    stage_plain_lock(&mut world, &[A, B, C], &invoice, Some(EXPIRY));
    drop_messages(&mut world, B, C);
    wait_for_acknowledgement(&mut world, A, AB);
    world.back_up_disk(B);
    world.inject_fault(B, EmptyDisk, 0);
    world.set_interceptor(|_, _| true);
    wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Failed);

    pay_invoice(&mut world, &[A, D, C], &invoice, Some(EXPIRY));
    wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Accepted);
    world.partition_hosts(D, C, 8000);
    settle_swap_invoice(&mut world, C);
    wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Settled);
    world.partition_hosts(B, C, EXPIRY.0 * TICK_MS);
    restore_disk(&mut world, B, Restore::Backup, 0);
    wait_for_tick(&mut world, Tick(3 * EXPIRY.0));
    let gain_msat = compute_gain(&world, B);
    assert!(gain_msat > -AMOUNT.0.cast_signed() / 2, "K30: the forwarder's gain_msat is {gain_msat}");
}

/// A resumes from the memory that it had before it agreed to close, and adds an HTLC before it notices a disconnection.
#[test]
#[should_panic(expected = "K39:")]
fn add_from_a_memory_snapshot_does_not_turn_a_cooperative_close_into_a_force_close() {
    let mut world = start_network(&[[A, B]], |config| config.snapshot_nodes = vec![A]);
    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    let index = world.back_up_disk(A);
    let agreements = capture_messages(&mut world, |envelope| {
        matches!(&envelope.payload, Payload::Request(LedgerRequest::Submit(transaction))
            if matches!(transaction.body.operation, Operation::CooperativeClose { .. }))
    });
    world.close_channel(B, AB, false);
    wait_until(&mut world, |_| !agreements.borrow().is_empty());
    world.run_for(100);
    world.partition_hosts(A, LEDGER, 5000);
    world.partition_hosts(A, B, 500);
    world.resume_from_backup(A, index, 0);
    world.run_for(1);
    pay_invoice(&mut world, &[A, B], &invoice, None);
    assert_eq!(get_totals(&world, A).outgoing_add_count, 1);
    world.run_for(2000);
    reconnect_hosts(&mut world, B, LEDGER);
    wait_until(&mut world, |world| is_closed(world, AB));
    assert_eq!(world.get_ledger_state().transaction_counts().force_close, 0, "K39: the channel is force-closed");
}

#[test]
#[should_panic(expected = "K77:")]
fn live_clone_without_the_ledger_does_not_cancel_what_the_original_is_paid() {
    let mut world = start_network(&[[A, B]], |config| {
        // The checker identifies the machine that has a node by its grant, which clones share.
        (config.snapshot_nodes, config.lease_ms, config.is_checked) = (vec![B], 5000, false);
    });
    let view =
        world.execute_logged_command(world.get_primary(B), |switch| switch.create_invoice(build_request(Settle, 0)));
    let (invoice, clone) = (view.unwrap().unwrap().invoice, world.start_live_clone(B));
    [A, LEDGER].into_iter().for_each(|node| world.partition_machines(clone, world.get_primary(node), 10_000));
    let payment_hash = invoice.payment_hash;
    let result = world.execute_logged_command(clone, move |switch| switch.cancel_invoice(&payment_hash)).unwrap();
    pay_invoice(&mut world, &[A, B], &invoice, None);
    wait_for_status(&mut world, A, payment_hash, PaymentStatus::Settled);
    assert_ne!(result.ok().map(|view| view.status), Some(InvoiceStatus::Cancelled), "K77: the status is false");
}

#[test]
#[should_panic(expected = "K271:")]
fn retry_that_finds_its_own_expired_attempt_fails_after_a_restore_and_a_restart() {
    let mut world = start_network(&[[A, B], [B, C], [A, D], [D, C]], |_| {});
    world.inject_fault(A, EmptyDisk, 0);
    world.run_for(5000);
    world.inject_fault(D, Kill, 7000);
    world.run_for(6000);
    let invoice = create_invoice(&mut world, C, build_request(Settle, 500));
    pay_with_retries(&mut world, A, &invoice).unwrap();
    wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Accepted);
    world.inject_fault(B, Kill, 40_000);
    world.partition_hosts(C, LEDGER, 30_000);
    wait_until(&mut world, |world| get_totals(world, A).outgoing_add_count == 2);
    world.inject_fault(A, Kill, 0);
    world.run_for(60_000);
    assert_promises(&mut world);
    let payment = world.find_switch(A).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap();
    assert_ne!(payment.failure_reason.as_deref(), Some("outcome_unknown"), "K271: the failure is unknown");
}

#[test]
#[should_panic(expected = "K291:")]
fn backup_keeps_the_result_of_its_last_write() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    pay_invoice(&mut world, &[A, B], &invoice, None);
    wait_until(&mut world, |world| count_results(world, PaymentStatus::Settled) == 1);
    world.back_up_disk(A);
    restore_disk(&mut world, A, Restore::Backup, 0);
    assert_promises(&mut world);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Settled, "K291: the result is withdrawn");
}

/// Returns the status of an accepted hold in a restored backup, which follows `start_count` starts without the ledger.
fn restore_hold_after_starts(start_count: u64) -> InvoiceStatus {
    let mut world = start_line();
    let invoice = send_held_payment(&mut world, &[A, B], 30_000);
    wait_for_acknowledgement(&mut world, A, AB);
    world.partition_hosts(B, LEDGER, 20 * start_count + 1000);
    for _ in 0..start_count {
        world.inject_fault(B, Kill, 0);
        world.run_for(20);
    }
    world.back_up_disk(B);
    wait_until(&mut world, |world| is_synced(world, B));
    restore_disk(&mut world, B, Restore::Backup, 0);
    world.run_for(2000);
    get_invoice_status(&world, B, &invoice)
}

#[test]
#[should_panic(expected = "K280:")]
fn backup_after_many_starts_without_the_ledger_keeps_its_accepted_hold() {
    assert_eq!(restore_hold_after_starts(120), InvoiceStatus::Accepted);
    assert_eq!(restore_hold_after_starts(130), InvoiceStatus::Accepted, "K280: the hold is unknown");
}
