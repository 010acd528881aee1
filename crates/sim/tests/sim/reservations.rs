//! Only one payer at a time has an HTLC with the plain lock of an invoice. A and D both pay C.

use sablewire_api::{HoldAction::Wait, InvoiceRequest, InvoiceStatus, PaymentOptions, PaymentStatus};
use sablewire_proto::{Msat, Tick, invoice::Invoice, lock::LockKind, wire::PeerMessage};
use sablewire_scenario::{
    FaultAction::{EmptyDisk, Kill, Pause},
    NodeIndex,
};
use sablewire_sim::{LEDGER, Payload, World};

use crate::support::*;

fn create_shared_invoice() -> (World, Invoice) {
    let mut world = start_network(&[[A, B], [B, C], [D, C]], |_| {});
    let invoice = create_swap_invoice(&mut world, C, Wait);
    (world, invoice)
}

fn wait_for_acceptance(world: &mut World, invoice: &Invoice) {
    wait_until(world, |world| get_invoice_status(world, C, invoice) == InvoiceStatus::Accepted);
}

/// D pays, and C registers the lock.
fn pay_and_register(world: &mut World, invoice: &Invoice) {
    pay_invoice(world, &[D, C], invoice, None);
    wait_for_acceptance(world, invoice);
    world.partition_hosts(D, C, 8000);
    settle_swap_invoice(world, C);
    world.run_for(10_000);
    assert_gain(world, C, 1);
}

/// A obtains the reservation, and the HTLC with the plain lock is lost between B and C.
fn send_undelivered_plain_lock(world: &mut World, invoice: &Invoice, expiry_tick: Option<Tick>) {
    let updates = capture_messages(world, |envelope| {
        matches!(&envelope.payload, Payload::Peer(PeerMessage::Update(update))
            if envelope.source == B && update.delta.adds.iter().any(|add| add.htlc.lock.hash.kind() == LockKind::Plain))
    });
    pay_invoice(world, &[A, B, C], invoice, expiry_tick);
    wait_until(world, |_| !updates.borrow().is_empty());
    world.set_interceptor(|_, _| true);
    world.partition_hosts(B, C, 10_000);
}

#[track_caller]
fn assert_not_charged(world: &mut World, payer: NodeIndex, invoice: &Invoice) {
    assert_promises(world);
    assert_eq!(get_status(world, payer, invoice.payment_hash), PaymentStatus::Failed);
    assert!(compute_gain(world, payer) > -AMOUNT.0.cast_signed() / 2);
}

#[test]
fn second_payer_is_not_charged_after_an_outage() {
    let (mut world, invoice) = create_shared_invoice();
    pay_and_register(&mut world, &invoice);
    world.inject_fault(C, Pause, 30_000);
    pay_invoice(&mut world, &[A, B, C], &invoice, None);
    world.run_for(1000);
    world.inject_fault(B, Kill, 30_000);
    world.run_for(40_000);
    assert_not_charged(&mut world, A, &invoice);
}

#[test]
fn second_payer_is_not_charged_after_a_lost_disk() {
    let (mut world, invoice) = create_shared_invoice();
    pay_and_register(&mut world, &invoice);
    capture_messages(&mut world, |envelope| matches!(envelope.payload, Payload::Peer(PeerMessage::Release { .. })));
    pay_invoice(&mut world, &[A, B, C], &invoice, None);
    world.run_for(20);
    wait_for_acknowledgement(&mut world, B, BC);
    world.inject_fault(C, EmptyDisk, 0);
    reconnect_hosts(&mut world, B, C);
    world.run_for(40_000);
    assert_not_charged(&mut world, A, &invoice);
}

#[test]
fn overtaken_payer_is_not_charged() {
    for is_closed in [false, true] {
        let (mut world, invoice) = create_shared_invoice();
        drop_messages(&mut world, B, C);
        pay_invoice(&mut world, &[A, B, C], &invoice, Some(EXPIRY));
        world.run_for(20);
        world.set_interceptor(|_, _| true);
        world.partition_hosts(B, C, 60_000);
        if is_closed {
            world.close_channel(B, BC, true);
        }
        pay_and_register(&mut world, &invoice);
        world.run_for(60_000);
        assert_not_charged(&mut world, A, &invoice);
    }
}

#[test]
fn reservation_excludes_other_payers_across_a_restart_until_its_expiry() {
    let (mut world, invoice) = create_shared_invoice();
    send_undelivered_plain_lock(&mut world, &invoice, Some(EXPIRY));
    world.partition_hosts(B, C, 100_000);
    world.inject_fault(C, Kill, 0);
    let first_hop_expiry = get_lock(&world, A, AB).expiry;
    wait_for_tick(&mut world, Tick(first_hop_expiry.0 - 1));
    pay_invoice(&mut world, &[D, C], &invoice, None);
    world.run_for(1000);
    assert_result(&world, D, invoice.payment_hash, PaymentStatus::Failed, "invoice_payment_pending");
    wait_for_tick(&mut world, first_hop_expiry.saturating_add(512));
    world.run_for(world.config.switch.heartbeat_interval_ms);
    pay_and_register(&mut world, &invoice);
    assert_not_charged(&mut world, A, &invoice);
}

#[test]
fn plain_lock_is_not_sent_on_a_route_that_visits_its_receiver_twice() {
    let (mut world, invoice) = create_shared_invoice();
    pay_invoice(&mut world, &[B, C, D, C], &invoice, None);
    assert_promises(&mut world);
    assert_result(&world, B, invoice.payment_hash, PaymentStatus::Failed, "no_route");
    assert_eq!(get_totals(&world, B).outgoing_add_count, 0);
}

#[test]
fn holder_of_the_reservation_can_pay_again_at_once() {
    let (mut world, invoice) = create_shared_invoice();
    send_undelivered_plain_lock(&mut world, &invoice, None);
    world.run_for(11_000);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Failed);
    pay_invoice(&mut world, &[A, B, C], &invoice, None);
    wait_for_acceptance(&mut world, &invoice);
}

#[test]
fn reservation_leaves_the_balance_and_the_attempt_for_the_payment() {
    let mut world = start_line();
    let request = InvoiceRequest {
        amount_msat: Msat(DEPOSIT.0 / 10 * 6),
        payment_hash: Some(SWAP_PREIMAGE.compute_hash()),
        ..InvoiceRequest::default()
    };
    let invoice = create_invoice(&mut world, C, request);
    pay_invoice(&mut world, &[A, B, C], &invoice, None);
    wait_for_acceptance(&mut world, &invoice);
    settle_swap_invoice(&mut world, C);
    assert_promises(&mut world);
    let view = world.find_switch(A).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap();
    assert_eq!((view.status, view.attempt_count), (PaymentStatus::Settled, 1));
}

#[test]
fn delayed_grant_is_used_only_if_it_covers_the_expiry() {
    for (outage_ms, expected_add_count) in [(1000, 2), (40_000, 1)] {
        let (mut world, invoice) = create_shared_invoice();
        world.inject_fault(C, Pause, 100);
        pay_invoice(&mut world, &[A, B, C], &invoice, None);
        world.run_for(50);
        world.inject_fault(A, Kill, outage_ms);
        world.run_for(outage_ms);
        assert_promises(&mut world);
        assert_eq!(get_totals(&world, A).outgoing_add_count, expected_add_count);
    }
}

#[test]
fn invoice_is_not_cancelled_while_a_restored_disk_could_settle_it() {
    for expiry_ms in [None, Some(500)] {
        let (mut world, payment_hash) = (start_line(), SWAP_PREIMAGE.compute_hash());
        let request = InvoiceRequest { payment_hash: Some(payment_hash), expiry_ms, ..build_request(Wait, 0) };
        let invoice = create_invoice(&mut world, C, request);
        world.back_up_disk(C);
        send_undelivered_plain_lock(&mut world, &invoice, Some(EXPIRY));
        // The first request may only renew the lease.
        for delay_ms in [1000, 5] {
            world.run_for(delay_ms);
            _ = world.execute_command(C, |switch| switch.cancel_invoice(&payment_hash));
        }
        let status = get_invoice_status(&world, C, &invoice);
        restore_disk(&mut world, C, Restore::Backup, 0);
        world.run_for(12_000);
        settle_swap_invoice(&mut world, C);
        world.run_for(1000);
        assert_gain(&world, C, 1);
        assert_eq!(status, InvoiceStatus::Open);
        assert_promises(&mut world);
    }
}

#[test]
fn unused_reservation_delays_an_invoices_expiry_only_until_its_own() {
    let mut world = start_line();
    let (payment_hash, expiry_ms) = (Some(SWAP_PREIMAGE.compute_hash()), Some(500));
    let invoice = create_invoice(&mut world, C, InvoiceRequest { payment_hash, expiry_ms, ..build_request(Wait, 0) });
    send_undelivered_plain_lock(&mut world, &invoice, None);
    wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Cancelled);
    assert_not_charged(&mut world, A, &invoice);
}

#[test]
fn unsynced_settle_command_does_not_pay_a_cancelled_invoice() {
    let mut world = start_line();
    let invoice = create_swap_invoice(&mut world, B, Wait);
    pay_invoice(&mut world, &[A, B], &invoice, Some(Tick(100)));
    world.run_for(2000);
    // The reservation ends this long after the HTLC.
    let margin_ms = 412 * TICK_MS;
    world.partition_hosts(A, LEDGER, 12_000 + margin_ms);
    world.partition_hosts(A, B, 9000 + margin_ms);
    world.back_up_unsynced_write(B);
    _ = world.execute_command(B, |switch| switch.settle_invoice(&invoice.payment_hash, Some(SWAP_PREIMAGE)));
    world.run_for(7000 + margin_ms);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Cancelled);
    restore_disk(&mut world, B, Restore::Backup, 0);
    world.run_for(10_000);
    assert_gain(&world, A, 0);
}

/// Runs until the draining A has received the grant for its only attempt.
fn receive_grant_during_drain(world: &mut World, invoice: &Invoice) {
    let options = PaymentOptions { max_attempt_count: Some(1), ..PaymentOptions::default() };
    world.execute_command(A, |switch| switch.send_payment(invoice.clone(), options).unwrap());
    wait_until(world, |world| get_totals(world, A).outgoing_add_count == 1);
    world.execute_command(A, |switch| switch.set_draining(true));
    world.run_for(1000);
    assert_eq!(world.find_switch(A).unwrap().list_htlcs().count(), 0);
    assert_eq!(get_status(world, A, invoice.payment_hash), PaymentStatus::Pending);
}

#[test]
fn last_attempt_continues_after_a_restart_that_follows_its_grant() {
    // After a reboot, only D can show that the disk of A hides no HTLC.
    for (has_reboot, partition_ms) in combine_cases([false, true], [0, 8000, 60_000]) {
        let mut world = start_network(&[[A, B], [B, C], [D, A]], |_| {});
        let invoice = create_swap_invoice(&mut world, C, Wait);
        receive_grant_during_drain(&mut world, &invoice);
        world.partition_hosts(A, D, partition_ms);
        if has_reboot {
            world.back_up_disk(A);
            restore_disk(&mut world, A, Restore::HiddenRollback, 0);
        } else {
            world.inject_fault(A, Kill, 0);
        }
        let is_grant_usable = !has_reboot || partition_ms < 10_000;
        if is_grant_usable {
            wait_for_acceptance(&mut world, &invoice);
            settle_swap_invoice(&mut world, C);
        }
        world.run_for(20_000);
        assert_promises(&mut world);
        let view = world.find_switch(A).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap();
        let expected = if is_grant_usable { (PaymentStatus::Settled, 1, 2) } else { (PaymentStatus::Failed, 1, 1) };
        assert_eq!((view.status, view.attempt_count, get_totals(&world, A).outgoing_add_count), expected);
    }
}

#[test]
fn invoice_is_reserved_only_if_the_fee_limit_covers_both_upfront_fees() {
    for has_route in [false, true] {
        let pay_with_fee_limit = |fee_limit_msat| {
            let (mut world, invoice) = create_shared_invoice();
            let route = build_options(&world, &[A, B, C], None).route.filter(|_| has_route);
            let options = PaymentOptions { route, fee_limit_msat, ..PaymentOptions::default() };
            world.execute_command(A, |switch| switch.send_payment(invoice.clone(), options).unwrap());
            world.run_for(2000);
            if get_invoice_status(&world, C, &invoice) == InvoiceStatus::Accepted {
                settle_swap_invoice(&mut world, C);
            } else {
                cancel_invoice(&mut world, C, invoice.payment_hash);
            }
            assert_promises(&mut world);
            let view = world.find_switch(A).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap();
            (view.status, view.failure_reason, view.success_fee_msat + view.upfront_fee_msat)
        };
        let (.., total_fee) = pay_with_fee_limit(None);
        assert_eq!(pay_with_fee_limit(Some(total_fee)), (PaymentStatus::Settled, None, total_fee));
        let expected = (PaymentStatus::Failed, Some("fee_limit_exceeded".into()), Msat::ZERO);
        assert_eq!(pay_with_fee_limit(Some(total_fee - Msat(1))), expected);
    }
}
