//! Schedules for the rules whose removal neither the campaign nor another test detects. `mutations.toml` names them.

use sablewire_api::{
    HoldAction::{Settle, Wait},
    InvoiceStatus, PaymentStatus,
};
use sablewire_proto::{
    Tick,
    ledger::{LedgerRequest, Operation},
    wire::PeerMessage,
};
use sablewire_scenario::FaultAction::{EmptyDisk, Kill};
use sablewire_sim::{
    LEDGER, Payload, World,
    campaign::cheater::{register_preimages, submit_force_close},
};

use crate::support::*;

fn start_line_with_short_timeouts() -> World {
    let mut world = start_network(&[[A, B], [B, C], [D, A]], |config| {
        (config.switch.max_stall_ticks, config.ledger.dispute_window_ticks) = (Some(60), 100);
    });
    world.allow_long_outages();
    world
}

/// B is restored, and its channel with A is paid out by the backup's evidence alone.
fn close_from_backup(world: &mut World) {
    restore_disk(world, B, Restore::Backup, 0);
    world.run_for(1000);
    world.close_channel(B, AB, true);
    wait_until(world, |world| is_closed(world, AB));
    assert!(world.find_switch(A).is_none(), "A has not missed the dispute window");
}

#[test]
fn payer_that_misses_a_stale_close_pays_the_owed_htlc_that_the_payout_lacks() {
    let mut world = start_line_with_short_timeouts();
    world.back_up_disk(B);
    let invoice = send_held_payment(&mut world, &[D, A, B], 1000);
    world.inject_fault(A, Kill, 80_000);
    // The settle of D would make A pay too.
    world.inject_fault(D, Kill, 120_000);
    wait_until(&mut world, |world| get_invoice_status(world, B, &invoice) == InvoiceStatus::Settled);
    close_from_backup(&mut world);
    world.run_for(83_000 - world.now_ms());
    assert_late_settles(&world, B, 1);
    assert_promises(&mut world);
    assert_eq!(get_status(&world, D, invoice.payment_hash), PaymentStatus::Settled);
    assert_gain(&world, B, 1);
}

#[test]
fn payer_that_misses_a_stale_close_pays_an_htlc_that_is_registered_after_the_payout() {
    let mut world = start_line_with_short_timeouts();
    world.back_up_disk(B);
    let invoice = send_held_payment(&mut world, &[A, B, C], 25_000);
    world.inject_fault(A, Kill, 20_000);
    close_from_backup(&mut world);
    world.run_for(60_000);
    assert_promises(&mut world);
    assert_gain(&world, C, 1);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Settled);
    assert!(compute_gain(&world, B) > 0);
}

/// B has no record of the HTLC that it has paid late, and C cannot learn of that from the ledger yet.
#[test]
fn notice_does_not_reopen_an_invoice_that_a_late_settle_has_paid() {
    let mut world = start_line_with_short_timeouts();
    let invoice = create_invoice(&mut world, C, build_request(Settle, 100));
    pay_invoice(&mut world, &[A, B, C], &invoice, None);
    wait_for_decision(&mut world, A, invoice.payment_hash);
    [B, C].into_iter().for_each(|node| world.inject_fault(node, Kill, 10_000));
    world.run_for(10);
    world.inject_fault(A, Kill, 20_000);
    world.run_for(19_900);
    world.partition_hosts(C, LEDGER, 10_000);
    let messages = record_messages(&mut world, B, C);
    world.run_for(8000);
    assert_late_settles(&world, C, 1);
    assert!(messages.borrow().iter().any(|message| matches!(message, PeerMessage::Abandoned { .. })));
    assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Accepted);
    assert_promises(&mut world);
    assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Settled);
}

/// B could still release its HTLC, and A could lose its decision to pay.
#[test]
fn registration_after_the_final_expiry_confirms_no_payment() {
    let mut world = start_line_with_registrant(|_| {});
    let invoice = create_swap_invoice(&mut world, C, Wait);
    pay_invoice(&mut world, &[A, B, C], &invoice, Some(Tick(200)));
    wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Accepted);
    settle_swap_invoice(&mut world, C);
    wait_for_decision(&mut world, A, invoice.payment_hash);
    [B, C].into_iter().for_each(|node| world.inject_fault(node, Kill, 600 * TICK_MS));
    world.partition_hosts(A, LEDGER, 215 * TICK_MS);
    wait_for_tick(&mut world, Tick(205));
    register_swap_preimage(&mut world);
    wait_for_tick(&mut world, Tick(550));
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Pending);
    assert_promises(&mut world);
    assert_gain(&world, C, 1);
}

/// A cannot know that its first plain lock was never sent.
#[test]
fn payer_cannot_renew_its_reservation_after_a_data_loss() {
    let mut world = start_line();
    let invoice = create_swap_invoice(&mut world, C, Wait);
    stage_plain_lock(&mut world, &[A, B, C], &invoice, Some(EXPIRY));
    world.inject_fault(A, EmptyDisk, 0);
    world.run_for(1000);
    let add_count = get_totals(&world, C).incoming_add_count;
    pay_invoice(&mut world, &[A, B, C], &invoice, Some(EXPIRY));
    world.run_for(1000);
    assert!(get_totals(&world, C).incoming_add_count > add_count);
    assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Open);
    assert_promises(&mut world);
}

/// B pays an invoice of C with a plain lock before it has one of its own, so nobody registers that lock.
fn pay_plain_lock_without_registration() -> World {
    let mut world = start_line();
    let invoice = create_swap_invoice(&mut world, C, Wait);
    pay_invoice(&mut world, &[B, C], &invoice, Some(EXPIRY));
    wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Accepted);
    settle_swap_invoice(&mut world, C);
    wait_for_status(&mut world, B, invoice.payment_hash, PaymentStatus::Settled);
    world.run_for(1000);
    assert_eq!(world.get_ledger_state().registrations().len(), 0);
    world
}

/// The payment could be the outgoing leg of a swap from storage format 3.
#[test]
fn node_registers_the_plain_lock_that_its_lost_period_has_paid() {
    let mut world = pay_plain_lock_without_registration();
    world.inject_fault(B, EmptyDisk, 0);
    assert_promises(&mut world);
    assert_eq!(world.get_ledger_state().registrations().len(), 1);
}

/// The backup has the outgoing leg and lacks the invoice, and C cannot list that leg's settle.
#[test]
fn restored_node_claims_an_orphan_whose_preimage_it_has_paid_for() {
    let mut world = pay_plain_lock_without_registration();
    // A restore withdraws the result in the last record.
    create_invoice(&mut world, B, build_request(Wait, 0));
    world.back_up_disk(B);
    let invoice = create_swap_invoice(&mut world, B, Wait);
    pay_invoice(&mut world, &[A, B], &invoice, Some(EXPIRY));
    wait_until(&mut world, |world| get_invoice_status(world, B, &invoice) == InvoiceStatus::Accepted);
    wait_for_acknowledgement(&mut world, A, AB);
    world.inject_fault(C, Kill, 2 * EXPIRY.0 * TICK_MS);
    restore_disk(&mut world, B, Restore::Backup, 0);
    assert_promises(&mut world);
    assert_gain(&world, B, 0);
}

#[test]
fn plain_lock_of_a_cancelled_reservation_fails_at_once() {
    let mut world = start_line();
    let invoice = create_swap_invoice(&mut world, C, Wait);
    world.set_link_conditions([A, B], 100, None);
    stage_plain_lock(&mut world, &[A, B, C], &invoice, Some(EXPIRY));
    cancel_invoice(&mut world, C, invoice.payment_hash);
    assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Open);
    world.run_for(3000);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Failed);
    assert_promises(&mut world);
}

/// B's empty disk agrees to a close without the forward in its backup, of which C has kept the proof.
#[test]
fn forward_that_a_rebuild_drops_stays_pending_until_its_outgoing_expiry() {
    let mut world = start_line();
    world.mark_cheater(C);
    let invoice = create_swap_invoice(&mut world, C, Wait);
    stage_plain_lock(&mut world, &[A, B, C], &invoice, Some(EXPIRY));
    drop_messages(&mut world, B, C);
    wait_for_acknowledgement(&mut world, A, AB);
    let mut evidence = sign_evidence(&world, C, BC);
    evidence[0] = sign_evidence(&world, B, BC)[0].clone();
    world.back_up_disk(B);
    world.partition_hosts(A, B, 3000);
    world.inject_fault(B, EmptyDisk, 0);
    let agreements = capture_messages(&mut world, |envelope| {
        matches!(&envelope.payload, Payload::Request(LedgerRequest::Submit(transaction))
            if matches!(transaction.body.operation, Operation::CooperativeClose { .. }))
    });
    world.close_channel(C, BC, false);
    wait_until(&mut world, |_| !agreements.borrow().is_empty());
    restore_disk(&mut world, B, Restore::Backup, 0);
    world.run_for(10_000);
    assert_eq!(get_channel(&world, B, BC).outgoing.proof.htlcs, []);

    register_preimages(&mut world, C, [SWAP_PREIMAGE]);
    world.run_for(1000);
    submit_force_close(&mut world, C, evidence);
    wait_until(&mut world, |world| is_closed(world, BC));
    world.run_for(1000);
    assert!(get_balance(&world, B, BC) <= DEPOSIT - AMOUNT);
    assert!(get_balance(&world, B, AB) > DEPOSIT + AMOUNT);
}
