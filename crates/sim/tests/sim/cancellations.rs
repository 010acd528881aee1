//! Cancellations of invoices that were created from a hash.

use sablewire_api::{HoldAction::Wait, InvoiceStatus, PaymentStatus};
use sablewire_proto::{Tick, invoice::Invoice};
use sablewire_scenario::FaultAction::{EmptyDisk, Kill};
use sablewire_sim::World;

use crate::support::*;

/// C grants a reservation to A, which B cannot reach for `partition_ms`, and cancels the invoice.
fn cancel_reserved_invoice(partition_ms: u64) -> (World, Invoice) {
    let mut world = start_network(&[[A, B], [B, C], [D, C]], |_| {});
    let invoice = create_swap_invoice(&mut world, C, Wait);
    pay_invoice(&mut world, &[A, B, C], &invoice, Some(EXPIRY));
    wait_until(&mut world, |world| get_totals(world, C).incoming_add_count == 1);
    world.partition_hosts(A, B, partition_ms);
    cancel_invoice(&mut world, C, invoice.payment_hash);
    world.run_for(200);
    (world, invoice)
}

#[test]
fn cancelled_reservation_rejects_its_payment() {
    for has_restart in [false, true] {
        let (mut world, invoice) = cancel_reserved_invoice(3000);
        if has_restart {
            world.inject_fault(C, Kill, 0);
            world.run_for(1000);
        }
        assert!(world.run_until(5000, |world| get_invoice_status(world, C, &invoice) != InvoiceStatus::Open));
        assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Cancelled);
        assert_promises(&mut world);
        assert_result(&world, A, invoice.payment_hash, PaymentStatus::Failed, "payment_rejected");
    }
}

#[test]
fn cancelled_reservation_is_not_renewed() {
    let (mut world, invoice) = cancel_reserved_invoice(200_000);
    world.inject_fault(C, Kill, 0);
    world.run_for(1000);
    pay_invoice(&mut world, &[D, C], &invoice, None);
    world.run_for(1000);
    assert_result(&world, D, invoice.payment_hash, PaymentStatus::Failed, "payment_rejected");
    let reservation_end = get_lock(&world, A, AB).expiry.saturating_add(512);
    wait_for_tick(&mut world, reservation_end);
    world.run_for(world.config.switch.heartbeat_interval_ms);
    assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Cancelled);
    assert_promises(&mut world);
}

#[test]
#[should_panic(expected = "K285:")]
fn reserved_invoice_is_reported_as_cancelled_at_once() {
    let (mut world, invoice) = cancel_reserved_invoice(200_000);
    world.run_for(2000);
    assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Cancelled, "K285: the status waits");
}

const HOLD_EXPIRY: Tick = Tick(100);
/// Outlasts the reservation for `HOLD_EXPIRY`.
const PARTITION_MS: u64 = 800 * TICK_MS;

/// C cancels the accepted payment of D, and the release cannot pass between the nodes `cut_hosts` of the route D-A-B-C.
fn cancel_behind_partition(cut_hosts: [u32; 2]) -> (World, Invoice) {
    let mut world = start_line_with_registrant(|_| {});
    let invoice = create_swap_invoice(&mut world, C, Wait);
    pay_invoice(&mut world, &[D, A, B, C], &invoice, Some(HOLD_EXPIRY));
    world.run_for(1000);
    world.partition_hosts(cut_hosts[0], cut_hosts[1], PARTITION_MS);
    cancel_invoice(&mut world, C, invoice.payment_hash);
    world.run_for(500);
    (world, invoice)
}

#[test]
fn registration_that_charges_the_sender_of_a_cancelled_hold_settles_its_invoice() {
    // The second tick is timely only for the hops before the last.
    let cases = combine_cases([[D, A], [A, B]], [Tick(50), HOLD_EXPIRY.saturating_add(20)]);
    for ((cut_hosts, registration_tick), restarted_node) in combine_cases(cases, [None, Some(B), Some(C)]) {
        let (mut world, invoice) = cancel_behind_partition(cut_hosts);
        restarted_node.into_iter().for_each(|node| world.inject_fault(node, Kill, 0));
        wait_for_tick(&mut world, registration_tick);
        register_swap_preimage(&mut world);
        world.run_for(PARTITION_MS);
        assert_promises(&mut world);
        assert_eq!(get_status(&world, D, invoice.payment_hash), PaymentStatus::Settled);
        assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Settled);
        assert_gain(&world, C, 1);
    }
}

#[test]
fn unregistered_hold_locks_no_funds_and_is_cancelled_at_the_end_of_its_reservation() {
    for has_lost_disk in [false, true] {
        let (mut world, invoice) = cancel_behind_partition([D, A]);
        assert!(get_channel(&world, A, AB).outgoing.proof.htlcs.is_empty());
        assert!(get_channel(&world, B, BC).outgoing.proof.htlcs.is_empty());
        if has_lost_disk {
            world.inject_fault(B, EmptyDisk, 0);
        }
        wait_for_tick(&mut world, Tick(520));
        assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Cancelled);
        register_swap_preimage(&mut world);
        assert_promises(&mut world);
        assert_eq!(get_status(&world, D, invoice.payment_hash), PaymentStatus::Failed);
    }
}

#[test]
fn hold_is_cancelled_within_a_second_if_its_route_is_connected() {
    let mut world = start_network(&[[A, B], [B, C], [C, D], [D, E]], |_| {});
    let invoice = create_swap_invoice(&mut world, E, Wait);
    pay_invoice(&mut world, &[A, B, C, D, E], &invoice, None);
    world.run_for(1000);
    cancel_invoice(&mut world, E, invoice.payment_hash);
    assert!(world.run_until(900, |world| get_invoice_status(world, E, &invoice) == InvoiceStatus::Cancelled));
    assert_promises(&mut world);
}

#[test]
fn forwarder_keeps_no_cancelled_payment_that_another_invoice_with_its_hash_has_charged() {
    let mut world = start_network(&[[A, B], [B, C], [D, E]], |_| {});
    let [invoice, other_invoice] = [C, E].map(|receiver| create_swap_invoice(&mut world, receiver, Wait));
    pay_invoice(&mut world, &[D, E], &other_invoice, None);
    stage_plain_lock(&mut world, &[A, B, C], &invoice, None);
    wait_for_acknowledgement(&mut world, A, AB);
    world.partition_hosts(A, B, 30_000);
    cancel_invoice(&mut world, C, invoice.payment_hash);
    world.partition_hosts(D, E, 8000);
    settle_swap_invoice(&mut world, E);
    world.run_for(40_000);
    assert_promises(&mut world);
}

#[test]
fn restored_hold_does_not_wait_for_a_notice_that_its_payer_has_lost() {
    let (mut world, invoice) = cancel_behind_partition([D, A]);
    world.back_up_disk(C);
    world.inject_fault(A, EmptyDisk, 0);
    restore_disk(&mut world, C, Restore::Backup, 0);
    assert_promises(&mut world);
    assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::OutcomeUnknown);
}

/// C restores a backup of its accepted invoice, and rebuilds its channel. The HTLC of the route D-A-B-C is still pending.
fn restore_pending_hold() -> (World, Invoice) {
    let mut world = start_line_with_registrant(|_| {});
    let invoice = create_swap_invoice(&mut world, C, Wait);
    pay_invoice(&mut world, &[D, A, B, C], &invoice, Some(HOLD_EXPIRY));
    world.run_for(1000);
    world.back_up_disk(C);
    restore_disk(&mut world, C, Restore::Backup, 0);
    world.run_for(1000);
    assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Accepted);
    (world, invoice)
}

#[test]
fn restored_hold_is_cancelled_if_its_htlc_outlasts_the_rebuild() {
    let (mut world, invoice) = restore_pending_hold();
    cancel_invoice(&mut world, C, invoice.payment_hash);
    assert!(world.run_until(900, |world| get_invoice_status(world, C, &invoice) != InvoiceStatus::Accepted));
    assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Cancelled);
    assert_promises(&mut world);
}

/// The lost period may have revealed the preimage, so an unregistered lock does not rule out a settle.
#[test]
fn restored_hold_is_not_cancelled_without_the_notice() {
    for has_restart in [false, true] {
        let (mut world, invoice) = restore_pending_hold();
        world.partition_hosts(D, A, PARTITION_MS);
        cancel_invoice(&mut world, C, invoice.payment_hash);
        world.run_for(500);
        if has_restart {
            world.inject_fault(C, Kill, 0);
        }
        wait_for_tick(&mut world, Tick(700));
        assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::OutcomeUnknown);
        assert_promises(&mut world);
    }
}
