//! `settleinvoice` at a restored receiver, whose invoice has an unknown outcome.

use sablewire_api::{
    HoldAction::{Settle, Wait},
    InvoiceStatus, PaymentOptions,
};
use sablewire_proto::{Tick, invoice::Invoice};
use sablewire_scenario::FaultAction::{EmptyDisk, Kill};
use sablewire_sim::World;

use crate::support::*;

/// Returns the invoice of B, which has accepted an HTLC of D and forwarded one from A to C since its backup.
fn accept_and_forward_plain_locks(min_log_bytes: usize) -> (World, Invoice) {
    let mut world = start_network(&[[A, B], [B, C], [D, B]], |config| {
        (config.wal.min_log_bytes, config.wal.min_record_count) = (min_log_bytes, 1);
    });
    let [invoice, other_invoice] = [B, C].map(|receiver| create_swap_invoice(&mut world, receiver, Wait));
    world.back_up_disk(B);
    pay_invoice(&mut world, &[A, B, C], &other_invoice, Some(Tick(300)));
    pay_invoice(&mut world, &[D, B], &invoice, Some(Tick(300)));
    world.run_for(2000);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Accepted);
    assert_eq!(get_invoice_status(&world, C, &other_invoice), InvoiceStatus::Accepted);
    (world, invoice)
}

fn restore_and_settle(world: &mut World) {
    world.inject_fault(C, Kill, 3000);
    restore_disk(world, B, Restore::Backup, 0);
    world.run_for(1000);
    settle_swap_invoice(world, B);
    wait_for_tick(world, Tick(400));
}

#[test]
fn restored_invoice_is_settled_by_its_own_htlc_and_not_by_a_forward() {
    for (min_log_bytes, has_payer_restart) in combine_cases([1, 1 << 20], [false, true]) {
        let (mut world, invoice) = accept_and_forward_plain_locks(min_log_bytes);
        if has_payer_restart {
            [A, D].into_iter().for_each(|payer| world.inject_fault(payer, Kill, 0));
            world.run_for(1000);
        }
        restore_and_settle(&mut world);
        assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Settled);
        assert_gain(&world, D, -1);
        assert_gain(&world, C, 0);
        assert_promises(&mut world);
    }
}

#[test]
fn htlc_whose_payer_has_lost_its_onion_is_claimed_and_settles_no_invoice() {
    let (mut world, invoice) = accept_and_forward_plain_locks(1 << 20);
    world.inject_fault(D, EmptyDisk, 0);
    world.run_for(2000);
    restore_and_settle(&mut world);
    assert_gain(&world, D, -1);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::OutcomeUnknown);
    assert_promises(&mut world);
}

#[test]
fn settle_command_is_unavailable_while_a_stale_channel_can_hide_its_htlc() {
    let (mut world, invoice) = accept_and_forward_plain_locks(1 << 20);
    world.inject_fault(D, Kill, 3000);
    restore_disk(&mut world, B, Restore::Backup, 0);
    world.run_for(1000);
    let payment_hash = invoice.payment_hash;
    let result = world.execute_command(B, |switch| switch.settle_invoice(&payment_hash, Some(SWAP_PREIMAGE))).unwrap();
    assert!(matches!(result, Err(sablewire_api::CommandError::Unavailable(_))), "{result:?}");
    world.run_for(3000);
    settle_swap_invoice(&mut world, B);
    assert_promises(&mut world);
    assert_gain(&world, D, -1);
}

#[test]
fn cancelled_invoice_that_settles_by_itself_is_not_paid_by_a_swap_leg() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    let payment_hash = invoice.payment_hash;
    world.back_up_disk(B);
    let options = PaymentOptions { max_expiry_tick: Some(EXPIRY), ..PaymentOptions::default() };
    world.execute_command(A, |switch| switch.send_payment(invoice.clone(), options).unwrap());
    wait_until(&mut world, |world| get_totals(world, B).incoming_add_count == 1);
    drop_messages(&mut world, A, B);
    world.run_for(20);
    cancel_invoice(&mut world, B, payment_hash);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Cancelled);
    restore_disk(&mut world, B, Restore::Backup, 0);
    reconnect_hosts(&mut world, A, B);
    world.run_for(2000);
    _ = world.execute_command(B, |switch| switch.settle_invoice(&payment_hash, None));
    world.run_for(2000);
    assert_promises(&mut world);
    assert_gain(&world, A, 0);
}

/// Returns an invoice of B that expires after 1 s, and that a hidden rollback has returned to `open`. A is down.
fn roll_back_open_invoice(is_reserved: bool, outage_ms: u64) -> (World, Invoice) {
    let mut world = start_line();
    let mut request = build_request(Wait, 0);
    (request.payment_hash, request.expiry_ms) = (Some(SWAP_PREIMAGE.compute_hash()), Some(1000));
    let invoice = create_invoice(&mut world, B, request);
    world.back_up_disk(B);
    if is_reserved {
        pay_invoice(&mut world, &[A, B], &invoice, Some(EXPIRY));
        wait_until(&mut world, |world| get_invoice_status(world, B, &invoice) == InvoiceStatus::Accepted);
    }
    world.inject_fault(A, Kill, outage_ms);
    restore_disk(&mut world, B, Restore::HiddenRollback, 0);
    (world, invoice)
}

#[test]
fn invoice_is_not_cancelled_while_a_rollback_can_hide_its_reservation() {
    let (mut world, invoice) = roll_back_open_invoice(true, 5000);
    world.run_for(500);
    cancel_invoice(&mut world, B, invoice.payment_hash);
    world.run_for(4000);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Open);
    world.run_for(3000);
    settle_swap_invoice(&mut world, B);
    assert_promises(&mut world);
    assert_gain(&world, B, 1);
}

#[test]
fn cancellation_after_a_reboot_waits_until_the_peers_answer_or_a_reservation_would_end() {
    for (outage_ms, timeout_ms) in [(5000, 20_000), (600_000, 200_000)] {
        let (mut world, invoice) = roll_back_open_invoice(false, outage_ms);
        world.run_for(timeout_ms);
        assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Cancelled);
    }
}
