//! Expected failures for the bugs of docs/known-issues.md. Each test ends by asserting the correct behaviour, and only that
//! assertion names the issue. A fix removes `should_panic`, and moves the test to the module of its subject.

use sablewire_api::{
    HoldAction::{Settle, Wait},
    InvoiceRequest, InvoiceStatus, PaymentOptions,
};
use sablewire_proto::Tick;
use sablewire_scenario::FaultAction::{EmptyDisk, Kill};
use sablewire_sim::{LEDGER, World};

use crate::support::*;

fn has_paid_amount(world: &World, node: u32) -> bool {
    compute_gain(world, node) < -AMOUNT.0.cast_signed() / 2
}

#[test]
#[should_panic(expected = "K1:")]
fn undelivered_payment_is_not_charged_by_another_invoice_with_its_hash() {
    let mut world = start_network(&[[A, B], [B, E + 1], [E + 1, C], [D, E]], |_| {});
    let [invoice, other_invoice] = [C, E].map(|receiver| create_swap_invoice(&mut world, receiver, Wait));
    pay_invoice(&mut world, &[D, E], &other_invoice, None);
    stage_plain_lock(&mut world, &[A, B, E + 1, C], &invoice, None);
    drop_messages(&mut world, B, E + 1);
    wait_for_acknowledgement(&mut world, A, AB);
    world.set_interceptor(|_, _| true);
    world.inject_fault(E + 1, Kill, 30_000);
    world.partition_hosts(D, E, 8000);
    settle_swap_invoice(&mut world, E);
    world.run_for(40_000);
    let property = world.drain_and_verify(60_000).err().map(|violation| violation.property);
    assert!(matches!(property, None | Some("atomicity")), "{property:?}");
    assert_eq!(property, None, "K1: a forwarder keeps the amount");
}

#[test]
#[should_panic(expected = "K41:")]
fn cheaters_registration_does_not_charge_a_cancelled_payment() {
    let mut world = start_line_with_registrant(|_| {});
    let invoice = create_swap_invoice(&mut world, B, Wait);
    stage_plain_lock(&mut world, &[A, B], &invoice, Some(Tick(100)));
    wait_for_acknowledgement(&mut world, A, AB);
    world.partition_hosts(A, B, 200 * TICK_MS);
    cancel_invoice(&mut world, B, invoice.payment_hash);
    register_swap_preimage(&mut world);
    wait_for_tick(&mut world, Tick(300));
    assert!(!has_paid_amount(&world, A), "K41: the sender is charged");
}

#[test]
#[should_panic(expected = "K21:")]
fn request_that_also_reaches_a_superseded_process_is_one_payment() {
    let mut world = start_line();
    let original = world.get_primary(A);
    [A, B].into_iter().for_each(|node| world.partition_hosts(node, LEDGER, 5000));
    let copy = world.start_second_copy(A, 60_000).unwrap();
    world.partition_machines(copy, world.get_primary(B), 5000);
    world.run_for(1000);
    assert_eq!(world.get_primary(A), copy);
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    let is_started = [original, copy].map(|host| {
        let options = PaymentOptions { idempotency_key: Some("order".into()), ..PaymentOptions::default() };
        let invoice = invoice.clone();
        let result = world.execute_logged_command(host, |switch| switch.send_payment(invoice, options)).unwrap();
        world.run_for(1000);
        assert_gain(&world, C, 1);
        result.is_ok()
    });
    assert_eq!(is_started, [true, false], "K21: the second process starts another payment");
}

#[test]
#[should_panic(expected = "K24:")]
fn unpaid_invoice_does_not_stay_accepted_while_another_peer_is_down() {
    let mut world = start_network(&[[A, B], [B, C], [B, D]], |_| {});
    let invoice = create_invoice(&mut world, C, build_request(Settle, 1000));
    pay_invoice(&mut world, &[A, B, C], &invoice, None);
    world.run_for(900);
    world.inject_fault(A, Kill, 60_000);
    world.partition_hosts(C, LEDGER, 20_000);
    world.partition_hosts(B, LEDGER, 20_000);
    world.run_for(50_000);
    world.inject_fault(D, Kill, 400_000);
    world.inject_fault(B, EmptyDisk, 0);
    world.run_for(300_000);
    assert_gain(&world, C, 0);
    assert_ne!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Accepted, "K24: it never resolves");
}

#[test]
#[should_panic(expected = "K25:")]
fn paid_invoice_is_not_cancelled_after_a_rollback_of_a_period_without_the_ledger() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    world.back_up_disk(B);
    world.partition_hosts(B, LEDGER, 10_000);
    pay_invoice(&mut world, &[A, B], &invoice, None);
    world.run_for(10_000);
    assert_gain(&world, B, 1);
    world.inject_fault(A, Kill, 20_000);
    world.roll_back_disk(B, 0);
    // The first request may only renew the lease.
    for delay_ms in [1000, 5] {
        world.run_for(delay_ms);
        _ = world.execute_command(B, |switch| switch.cancel_invoice(&invoice.payment_hash)).unwrap();
    }
    assert_ne!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Cancelled, "K25: the status is false");
}

fn pay_and_lose_both_disks(is_payer_cheating: bool) -> World {
    let mut world = start_network(&[[A, B]], |_| {});
    world.back_up_disk(A);
    assert_route_is_usable(&mut world, &[A, B]);
    world.run_for(1000);
    assert_gain(&world, B, 1);
    if is_payer_cheating {
        world.mark_cheater(A);
    }
    restore_disk(&mut world, A, Restore::Backup, 0);
    world.inject_fault(B, EmptyDisk, 0);
    world.run_for(10_000);
    world
}

#[test]
#[should_panic(expected = "K32:")]
fn payment_survives_the_loss_of_both_disks() {
    assert!(compute_gain(&pay_and_lose_both_disks(false), B) > 0, "K32: the payment is undone");
}

#[test]
#[should_panic(expected = "K42:")]
fn cheater_cannot_undo_a_payment_to_a_lost_disk() {
    assert!(compute_gain(&pay_and_lose_both_disks(true), B) > 0, "K42: the payment is undone");
}

#[test]
#[should_panic(expected = "K45:")]
fn payment_after_the_last_backup_is_listed_after_a_restore() {
    let mut world = start_line();
    world.back_up_disk(A);
    let payment_hash = send_payment(&mut world, &[A, B], Settle, 0);
    world.run_for(1000);
    restore_disk(&mut world, A, Restore::Backup, 0);
    assert_promises(&mut world);
    assert!(world.find_switch(A).unwrap().find_payment_by_hash(&payment_hash).is_some(), "K45: its record is lost");
}

#[test]
#[should_panic(expected = "K29:")]
fn swap_keeps_both_legs_after_its_invoice_is_lost() {
    let mut world = start_line();
    world.back_up_disk(B);
    let [incoming_invoice, outgoing_invoice] = [B, C].map(|node| create_swap_invoice(&mut world, node, Wait));
    pay_invoice(&mut world, &[A, B], &incoming_invoice, Some(Tick(300)));
    world.run_for(1000);
    restore_disk(&mut world, B, Restore::Backup, 0);
    wait_for_tick(&mut world, Tick(400));
    pay_invoice(&mut world, &[B, C], &outgoing_invoice, None);
    world.run_for(100);
    _ = world.execute_command(C, |switch| switch.settle_invoice(&outgoing_invoice.payment_hash, Some(SWAP_PREIMAGE)));
    world.run_for(10_000);
    assert!(!has_paid_amount(&world, B), "K29: only the outgoing leg is paid");
}

#[test]
#[should_panic(expected = "K29:")]
fn swap_keeps_both_legs_while_a_stale_channel_hides_its_incoming_leg() {
    let mut world = start_line();
    world.back_up_disk(B);
    let outgoing_invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    let request = InvoiceRequest { payment_hash: Some(outgoing_invoice.payment_hash), ..build_request(Wait, 0) };
    let incoming_invoice = create_invoice(&mut world, B, request);
    pay_invoice(&mut world, &[A, B], &incoming_invoice, Some(Tick(300)));
    wait_until(&mut world, |world| get_invoice_status(world, B, &incoming_invoice) == InvoiceStatus::Accepted);
    world.partition_hosts(A, B, 400 * TICK_MS);
    restore_disk(&mut world, B, Restore::Backup, 0);
    world.run_for(1000);
    pay_invoice(&mut world, &[B, C], &outgoing_invoice, None);
    wait_for_tick(&mut world, Tick(600));
    assert!(!has_paid_amount(&world, B), "K29: only the outgoing leg is paid");
}

#[test]
#[should_panic(expected = "K29:")]
fn swap_keeps_both_legs_after_a_memory_snapshot_from_before_its_invoice() {
    pay_outgoing_leg_before_the_rebuild(World::resume_from_backup);
}

#[test]
#[should_panic(expected = "K29:")]
fn swap_keeps_both_legs_after_a_backup_from_before_its_invoice() {
    pay_outgoing_leg_before_the_rebuild(World::restore_backup);
}

fn pay_outgoing_leg_before_the_rebuild(restore_node: fn(&mut World, u32, usize, u64)) {
    let mut world = start_network(&[[A, B], [B, C]], |config| config.snapshot_nodes = vec![B]);
    let backup_index = world.back_up_disk(B);
    let outgoing_invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    let request = InvoiceRequest { payment_hash: Some(outgoing_invoice.payment_hash), ..build_request(Wait, 0) };
    let incoming_invoice = create_invoice(&mut world, B, request);
    pay_invoice(&mut world, &[A, B], &incoming_invoice, Some(Tick(300)));
    wait_until(&mut world, |world| get_invoice_status(world, B, &incoming_invoice) == InvoiceStatus::Accepted);
    world.partition_hosts(A, B, 400 * TICK_MS);
    restore_node(&mut world, B, backup_index, 50);
    world.run_for(1000);
    pay_invoice(&mut world, &[B, C], &outgoing_invoice, None);
    wait_for_tick(&mut world, Tick(600));
    assert!(!has_paid_amount(&world, B), "K29: only the outgoing leg is paid");
}

/// A restarts, restores a backup from before with an undelivered add, and drops it. B then restores a copy whose
/// unsynced write has that add.
#[test]
#[should_panic(expected = "K32:")]
fn channel_stays_open_after_its_payee_restores_a_dropped_add() {
    let mut world = start_network(&[[A, B], [A, B]], |config| config.is_checked = false);
    let invoice = create_invoice(&mut world, B, build_request(Wait, 0));
    world.run_for(1000);
    world.back_up_unsynced_write(B);
    pay_invoice(&mut world, &[A, B], &invoice, Some(EXPIRY));
    wait_until(&mut world, |world| world.find_switch(B).is_none());
    let scid = [AB, BC].into_iter().find(|scid| get_header(&world, A, *scid).sequence == 1).unwrap();
    world.back_up_disk(A);
    world.partition_hosts(A, B, 2000);
    world.inject_fault(A, Kill, 0);
    world.run_for(1000);
    restore_disk(&mut world, A, Restore::Backup, 0);
    world.run_for(3000);
    send_held_payment(&mut world, &[A, B], 30_000);
    world.run_for(1000);
    restore_disk(&mut world, B, Restore::Backup, 0);
    world.run_for(3000);
    assert!(is_open(&world, scid), "K32: the channel is force-closed");
}

#[test]
#[should_panic(expected = "K25:")]
fn swap_keeps_both_legs_after_a_hidden_rollback_of_its_acceptance() {
    let mut world = start_line();
    let outgoing_invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    let request = InvoiceRequest { payment_hash: Some(outgoing_invoice.payment_hash), ..build_request(Wait, 0) };
    let incoming_invoice = create_invoice(&mut world, B, request);
    world.back_up_disk(B);
    pay_invoice(&mut world, &[A, B], &incoming_invoice, Some(Tick(300)));
    wait_until(&mut world, |world| get_invoice_status(world, B, &incoming_invoice) == InvoiceStatus::Accepted);
    world.partition_hosts(A, B, 400 * TICK_MS);
    restore_disk(&mut world, B, Restore::HiddenRollback, 0);
    wait_for_tick(&mut world, Tick(310));
    pay_invoice(&mut world, &[B, C], &outgoing_invoice, None);
    wait_for_tick(&mut world, Tick(600));
    assert!(!has_paid_amount(&world, B), "K25: only the outgoing leg is paid");
}
