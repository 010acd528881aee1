//! Rollbacks to a disk whose writes the node has since abandoned or replaced.

use sablewire_api::{HoldAction::Settle, HtlcState, InvoiceStatus, PaymentStatus};
use sablewire_proto::{HtlcId, Tick};
use sablewire_scenario::FaultAction::{EmptyDisk, Kill, PowerLoss};
use sablewire_sim::{LEDGER, Situation};
use sablewire_switch::Alert;

use crate::support::*;

/// The ledger restarts too, so only a durable grant can tell B that another process has run since its backup.
#[test]
fn rolled_back_forwarder_withdraws_a_refusal_that_it_lost_in_a_power_loss() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, C, build_request(Settle, 30_000));
    world.partition_hosts(B, C, 30);
    world.run_for(10);
    world.back_up_unsynced_write(B);
    pay_invoice(&mut world, &[A, B, C], &invoice, Some(EXPIRY));
    wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Accepted);

    world.discard_disk_tokens(B);
    world.inject_fault(LEDGER, Kill, 100);
    world.roll_back_disk(B, 0);
    wait_until(&mut world, |world| world.find_switch(B).is_some());
    assert_eq!(get_channel(&world, B, AB).incoming.release.body.htlc_ids, [HtlcId(0)]);
    assert_eq!(get_channel(&world, A, AB).outgoing.release.body.htlc_ids, []);
    assert_promises(&mut world);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Settled);
    assert_gain(&world, C, 1);
}

/// B has dropped the HTLC that C released, and its own release has not reached A, so a registration would pay only B.
#[test]
fn stale_receiver_does_not_register_a_hold_that_it_had_cancelled() {
    let mut world = start_network(&[[A, B], [B, C], [C, D]], |config| config.lease_ms = 500);
    let invoice = send_held_payment(&mut world, &[A, B, C], 2000);
    let lock = get_lock(&world, A, AB);
    wait_for_acknowledgement(&mut world, B, BC);
    world.back_up_disk(C);
    drop_messages(&mut world, B, A);
    cancel_invoice(&mut world, C, invoice.payment_hash);
    wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Cancelled);
    assert_route_is_usable(&mut world, &[C, D]);
    world.inject_fault(B, PowerLoss, (lock.expiry.0 + 20) * TICK_MS);
    reconnect_hosts(&mut world, A, B);

    world.discard_disk_tokens(C);
    world.roll_back_disk(C, 0);
    world.partition_hosts(C, D, 2500);
    wait_until(&mut world, |world| {
        world.find_switch(C).is_some_and(|switch| switch.list_htlcs().any(|view| view.state == HtlcState::Fulfilled))
    });
    assert_eq!(world.alerts, []);
    wait_until(&mut world, |world| world.alerts.iter().any(|alert| matches!(alert, (C, Alert::StaleDisk { .. }))));
    assert_eq!(find_registration_tick(&world, lock), None);
    assert_promises(&mut world);
    assert_eq!(find_registration_tick(&world, lock), None);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Failed);
}

/// B has signed nothing since its backup, so the close cannot reveal the rollback.
#[test]
fn invoice_reopens_after_a_hidden_rollback_and_a_close() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    drop_messages(&mut world, B, A);
    pay_invoice(&mut world, &[A, B], &invoice, Some(Tick(20)));
    world.run_for(20);
    world.back_up_disk(B);
    world.partition_hosts(B, LEDGER, 2000);
    wait_until(&mut world, |world| get_invoice_status(world, B, &invoice) == InvoiceStatus::Open);

    world.discard_disk_tokens(B);
    world.roll_back_disk(B, 100);
    reconnect_hosts(&mut world, A, B);
    world.close_channel(A, AB, true);
    wait_until(&mut world, |world| is_synced(world, B));
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Accepted);
    assert_promises(&mut world);
    assert!(world.alerts.iter().all(|(_, alert)| matches!(alert, Alert::ForceClose { .. })), "{:?}", world.alerts);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Open);
    assert_result(&world, A, invoice.payment_hash, PaymentStatus::Failed, "expired");
}

#[test]
fn earlier_data_loss_does_not_make_a_new_invoice_unknown() {
    let mut world = start_line();
    assert_route_is_usable(&mut world, &[B, A]);
    world.inject_fault(B, EmptyDisk, 0);
    assert_promises(&mut world);
    assert!(world.find_switch(B).unwrap().find_channel(AB).unwrap().was_rebuilt);

    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    drop_messages(&mut world, B, A);
    pay_invoice(&mut world, &[A, B], &invoice, None);
    world.run_for(20);
    world.inject_fault(B, Kill, 20_000);
    reconnect_hosts(&mut world, A, B);
    world.close_channel(A, AB, true);
    assert_promises(&mut world);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Open);
}

/// B has signed nothing since its snapshot, so only A's list of settles shows the payment.
#[test]
fn invoice_that_was_paid_after_a_memory_snapshot_does_not_stay_open() {
    let mut world = start_network(&[[A, B]], |config| config.snapshot_nodes = vec![B]);
    let view =
        world.execute_logged_command(world.get_primary(B), |switch| switch.create_invoice(build_request(Settle, 0)));
    let (invoice, index) = (view.unwrap().unwrap().invoice, world.back_up_disk(B));
    pay_invoice(&mut world, &[A, B], &invoice, None);
    wait_until(&mut world, |world| get_invoice_status(world, B, &invoice) == InvoiceStatus::Settled);
    world.discard_disk_tokens(B);
    world.resume_from_backup(B, index, 0);
    assert_eq!(world.coverage.get_count(Situation::MemorySnapshot), 1);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Open);
    assert_promises(&mut world);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::OutcomeUnknown);
}

/// A is down, so only the missed grant shows that the cancellation may be void.
#[test]
fn cancellation_that_was_lost_in_a_power_loss_is_withdrawn() {
    let mut world = start_network(&[[A, B]], |config| config.lease_ms = 5000);
    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    world.back_up_unsynced_write(B);
    assert!(world.execute_command(B, |switch| switch.cancel_invoice(&invoice.payment_hash)).is_none());
    world.run_for(6000);
    pay_invoice(&mut world, &[A, B], &invoice, None);
    wait_until(&mut world, |world| get_invoice_status(world, B, &invoice) == InvoiceStatus::Settled);

    world.inject_fault(A, Kill, 20_000);
    world.discard_disk_tokens(B);
    world.roll_back_disk(B, 0);
    world.run_for(1000);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Cancelled);
    world.inject_fault(B, Kill, 0);
    wait_until(&mut world, |world| is_synced(world, B));
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::OutcomeUnknown);
    assert_promises(&mut world);
}

/// B forwards an add, and returns to a snapshot from before it while C is down. A retransmits the add.
#[test]
fn add_that_was_forwarded_after_a_memory_snapshot_is_not_refused() {
    let mut world = start_network(&[[A, B], [B, C]], |config| config.snapshot_nodes = vec![B]);
    world.inject_fault(C, Kill, 1000);
    world.run_for(900);
    let index = world.back_up_disk(B);
    world.run_for(2000);
    send_held_payment(&mut world, &[A, B, C], 3000);
    assert_eq!(get_channel(&world, C, BC).incoming.proof.htlcs.len(), 1);
    world.inject_fault(C, Kill, 5000);
    world.discard_disk_tokens(B);
    world.resume_from_backup(B, index, 0);
    assert_eq!(world.coverage.get_count(Situation::MemorySnapshot), 1);
    world.run_for(10_000);
    assert_promises(&mut world);
    assert_gain(&world, C, 1);
    assert!(compute_gain(&world, B) > 0);
}
