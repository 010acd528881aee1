//! What senders and receivers report after a force-close or a data loss.

use sablewire_api::{
    ForwardError,
    HoldAction::{Fail, Settle},
    InvoiceRequest, InvoiceStatus, PaymentStatus,
};
use sablewire_proto::{HtlcId, Msat, wire::PeerMessage};
use sablewire_scenario::FaultAction::{EmptyDisk, Isolate, Kill};
use sablewire_sim::{LEDGER, Payload, campaign::cheater::register_preimages};

use crate::support::*;

#[test]
fn settle_that_reaches_only_the_ledger_settles_the_invoice() {
    let mut world = start_line();
    let payment_hash = send_payment(&mut world, &[A, B], Settle, 0);
    for node in [A, B] {
        world.inject_fault(node, Isolate, 200 * TICK_MS);
    }
    world.close_channel(A, AB, true);
    assert_promises(&mut world);
    assert_eq!(get_balance(&world, B, AB), DEPOSIT + AMOUNT);
    assert_eq!(world.find_switch(B).unwrap().find_invoice(&payment_hash).unwrap().status, InvoiceStatus::Settled);
}

#[test]
fn fulfill_on_a_closing_channel_is_paid_by_a_late_settle_without_a_registration() {
    let mut world = start_line();
    let payment_hash = send_payment(&mut world, &[A, B], Settle, 100);
    for node in [A, B] {
        world.partition_hosts(node, LEDGER, 200 * TICK_MS);
    }
    world.close_channel(A, AB, true);
    assert_promises(&mut world);
    assert_eq!((get_status(&world, A, payment_hash), get_balance(&world, A, AB)), (PaymentStatus::Settled, DEPOSIT));
    assert_late_settles(&world, B, 1);
    assert_eq!(world.find_switch(B).unwrap().find_invoice(&payment_hash).unwrap().status, InvoiceStatus::Settled);
}

#[test]
fn payment_after_a_repaired_data_loss_has_a_known_outcome() {
    let mut world = start_line();
    send_payment(&mut world, &[A, B], Settle, 0);
    world.inject_fault(A, EmptyDisk, 0);
    world.run_for(10_000);
    let payment_hash = send_payment(&mut world, &[A, B], Fail, 100);
    world.inject_fault(A, Kill, 0);
    assert_promises(&mut world);
    assert!(world.find_switch(A).unwrap().get_info().has_lost_data);
    assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Failed);
}

#[test]
fn data_loss_disables_only_the_unresolved_invoices_of_the_backup() {
    for restore in list_restores() {
        let mut world = start_line();
        let paid_invoice = create_invoice(&mut world, B, build_request(Settle, 0));
        let held_hash = send_payment(&mut world, &[A, B], Settle, 2000);
        world.run_for(1000);
        world.back_up_disk(B);
        pay_invoice(&mut world, &[A, B], &paid_invoice, None);
        world.run_for(3000);
        send_payment(&mut world, &[B, A], Settle, 0);
        world.run_for(1000);

        world.inject_fault(A, Kill, 2000);
        restore_disk(&mut world, B, restore, 0);
        world.run_for(1000);
        assert!(!world.find_switch(B).unwrap().find_channel(AB).unwrap().is_confirmed);
        let new_invoice = create_invoice(&mut world, B, build_request(Settle, 0));
        world.run_for(5000);
        world.inject_fault(B, Kill, 0);
        world.run_for(5000);
        for invoice in [&paid_invoice, &new_invoice] {
            pay_invoice(&mut world, &[C, B], invoice, None);
        }
        assert_promises(&mut world);

        let switch = world.find_switch(B).unwrap();
        assert_eq!(switch.get_info().unconfirmed_channel_count, 0);
        assert_eq!(get_invoice_status(&world, B, &paid_invoice), InvoiceStatus::OutcomeUnknown);
        assert_eq!(switch.find_invoice(&held_hash).unwrap().status, InvoiceStatus::Settled, "A lists its settle");
        assert_eq!(get_status(&world, C, paid_invoice.payment_hash), PaymentStatus::Failed);
        assert_eq!(get_status(&world, C, new_invoice.payment_hash), PaymentStatus::Settled);
    }
}

#[test]
fn cooperative_close_in_the_lost_period_makes_a_pending_payment_unknown() {
    for restore in list_restores() {
        let mut world = start_line();
        let payment_hash = send_payment(&mut world, &[A, B], Settle, 1000);
        world.back_up_disk(A);
        world.close_channel(B, AB, false);
        world.run_for(5000);
        assert!(is_closed(&world, AB));
        restore_disk(&mut world, A, restore, 0);
        assert_promises(&mut world);
        assert!(world.find_switch(A).unwrap().get_info().has_lost_data);
        assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Pending);
    }
}

/// The two settled amounts add up to the third, so the payout alone does not identify them.
#[test]
fn payout_is_split_into_the_unseen_settles_and_upfront_fees() {
    let mut world = start_line();
    let invoices = [1, 2, 3].map(|factor| {
        let request = InvoiceRequest { amount_msat: Msat(factor * AMOUNT.0), ..build_request(Settle, 100) };
        let invoice = create_invoice(&mut world, B, request);
        pay_invoice(&mut world, &[A, B], &invoice, None);
        invoice
    });
    world.set_interceptor(|_, envelope| {
        (envelope.source, envelope.target) != (A, B)
            && !matches!(envelope.payload, Payload::Peer(PeerMessage::Fulfill { id: HtlcId(2), .. }))
    });
    world.partition_hosts(B, LEDGER, 300 * TICK_MS);
    for _ in 0..2 {
        send_payment(&mut world, &[A, B, C], Settle, 0);
    }
    world.run_for(200);
    let unseen_amount =
        get_header(&world, A, AB).transferred - get_channel(&world, B, AB).incoming.proof.header.body.transferred;
    assert_eq!(unseen_amount, Msat(3 * AMOUNT.0) + get_totals(&world, A).upfront_fee_paid_msat);
    world.close_channel(A, AB, true);
    reconnect_hosts(&mut world, A, B);
    assert_promises(&mut world);

    let statuses = invoices.map(|invoice| get_invoice_status(&world, B, &invoice));
    assert_eq!(statuses, [InvoiceStatus::Settled, InvoiceStatus::Settled, InvoiceStatus::Open]);
    let (totals, upfront_fee) = (get_totals(&world, B), get_totals(&world, A).upfront_fee_paid_msat);
    assert!(upfront_fee > Msat::ZERO);
    assert_eq!((totals.upfront_fee_earned_msat, get_income(&world, B)), (upfront_fee, Msat::ZERO));
}

#[test]
fn release_that_reaches_only_the_ledger_fails_a_registered_payment() {
    let mut world = start_line();
    drop_messages(&mut world, B, A);
    let invoice = create_swap_invoice(&mut world, B, Fail);
    pay_invoice(&mut world, &[A, B], &invoice, None);
    world.run_for(100);
    register_preimages(&mut world, C, [SWAP_PREIMAGE]);
    world.close_channel(A, AB, true);
    assert_promises(&mut world);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Failed);
    assert_eq!(get_balance(&world, A, AB), DEPOSIT);
}

#[test]
fn receipts_in_the_lost_period_are_not_income_after_the_peers_force_close() {
    for restore in list_restores() {
        let mut world = start_line();
        let invoices = [(); 2].map(|()| create_invoice(&mut world, B, build_request(Settle, 0)));
        world.back_up_disk(B);
        for invoice in &invoices {
            pay_invoice(&mut world, &[A, B], invoice, None);
            world.run_for(1000);
        }
        restore_disk(&mut world, B, restore, 1000);
        world.close_channel(A, AB, true);
        assert_promises(&mut world);
        assert_eq!(get_channel(&world, B, AB).incoming.sequence(), 0);
        assert_gain(&world, B, 2);
        let switch = world.find_switch(B).unwrap();
        assert!(switch.list_invoices(0).all(|view| view.status == InvoiceStatus::OutcomeUnknown));
        assert_eq!(switch.totals().success_fee_earned_msat, Msat::ZERO);
    }
}

#[test]
fn forwarder_pays_on_its_closing_channel_after_a_late_registration() {
    let mut world = start_line();
    let payment_hash = send_payment(&mut world, &[A, B, C], Settle, 100);
    for node in [B, C] {
        world.partition_hosts(node, LEDGER, 200 * TICK_MS);
    }
    world.close_channel(B, BC, true);
    assert_promises(&mut world);
    assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Settled);
    assert_late_settles(&world, C, 1);
    assert_gain(&world, C, 1);
    assert_eq!(world.find_switch(C).unwrap().find_invoice(&payment_hash).unwrap().status, InvoiceStatus::Settled);
}

/// `assert_promises` compares the fees in the totals with those in the history.
#[test]
fn upfront_fee_of_an_add_that_only_a_payout_shows_is_in_the_history() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    world.inject_fault(B, Isolate, 2000);
    pay_invoice(&mut world, &[A, B, C], &invoice, None);
    world.close_channel(A, AB, true);
    assert_promises(&mut world);
    assert_eq!(world.refusals, [(B, ForwardError::AddNotReceived)]);
    let upfront_fee = get_totals(&world, A).upfront_fee_paid_msat;
    assert!(upfront_fee > Msat::ZERO);
    assert_eq!((get_totals(&world, B).upfront_fee_earned_msat, get_income(&world, B)), (upfront_fee, Msat::ZERO));
}
