//! Payments whose sender chooses the amount: keysends, and invoices without an amount.

use sablewire_api::{
    CommandError, HoldAction::*, InvoiceRequest, InvoiceStatus, OUTCOME_UNKNOWN, PaymentOptions, PaymentStatus,
    PaymentView,
};
use sablewire_proto::{
    Msat, PaymentHash, encode,
    invoice::{Invoice, derive_keysend_preimage},
};
use sablewire_scenario::FaultAction::*;
use sablewire_sim::World;

use crate::support::*;

fn build_keyed_options(amount_msat: Option<Msat>, key: Option<&str>) -> PaymentOptions {
    PaymentOptions { amount_msat, idempotency_key: key.map(String::from), ..PaymentOptions::default() }
}

fn send_keysend(world: &mut World, amount: Msat, key: Option<&str>) -> Result<PaymentView, CommandError> {
    let (receiver, options) = (world.plan.node_ids[C as usize], build_keyed_options(Some(amount), key));
    let view = world.execute_command(A, |switch| switch.send_keysend(receiver, options)).unwrap()?;
    world.run_for(5000);
    Ok(world.find_switch(A).unwrap().find_payment(&view.idempotency_key).unwrap())
}

fn pay_amount(world: &mut World, invoice: &Invoice, amount: Option<Msat>) -> Result<PaymentView, CommandError> {
    world.execute_command(A, |switch| switch.send_payment(invoice.clone(), build_keyed_options(amount, None))).unwrap()
}

#[test]
fn keysend_settles_an_invoice_that_its_receiver_creates_once_for_each_key() {
    for claim_deadline_ms in [4000, NO_DEADLINE_MS] {
        let mut world = start_network(&[[A, B], [B, C]], |config| config.switch.claim_deadline_ms = claim_deadline_ms);
        let payment = send_keysend(&mut world, AMOUNT, Some("refund")).unwrap();
        assert_eq!(send_keysend(&mut world, AMOUNT, Some("refund")).unwrap(), payment);
        assert!(matches!(send_keysend(&mut world, Msat(5000), Some("refund")), Err(CommandError::Conflict(_))));
        let invoice = world.find_switch(C).unwrap().read_settlements(0, 1).items.remove(0);
        assert_eq!((invoice.invoice.payment_hash, invoice.received_msat), (payment.payment_hash, Some(AMOUNT)));
        assert!(invoice.is_keysend);
        (0..2).for_each(|_| _ = send_keysend(&mut world, AMOUNT, None).unwrap());
        assert_eq!(send_keysend(&mut world, Msat(999), None).unwrap().failure_reason.unwrap(), "payment_rejected");
        assert_promises(&mut world);
        assert_gain(&world, C, 3);
    }
}

#[test]
fn keysend_that_is_repeated_after_a_data_loss_neither_pays_again_nor_fails() {
    for (action, outage_ms) in combine_cases([StaleDisk, EmptyDisk], [0, 10_000]) {
        let mut world = start_line();
        world.back_up_disk(A);
        assert_eq!(send_keysend(&mut world, AMOUNT, Some("refund")).unwrap().status, PaymentStatus::Settled);
        world.inject_fault(A, action, 0);
        world.inject_fault(C, Kill, outage_ms);
        world.run_for(2000);
        let payment = send_keysend(&mut world, AMOUNT, Some("refund")).unwrap();
        assert_eq!(payment.failure_reason.as_deref(), Some(OUTCOME_UNKNOWN));
        world.run_for(outage_ms);
        assert_eq!(send_keysend(&mut world, AMOUNT, Some("new refund")).unwrap().status, PaymentStatus::Settled);
        assert_promises(&mut world);
        assert_gain(&world, C, 2);
    }
}

#[test]
fn keysend_that_is_in_transit_at_a_crash_of_its_receiver_settles_once() {
    for delay_ms in 0..12 {
        let mut world = start_line();
        world.schedule_action(delay_ms, |world| world.inject_fault(C, PowerLoss, 100));
        assert_eq!(send_keysend(&mut world, AMOUNT, None).unwrap().status, PaymentStatus::Settled, "{delay_ms}");
        assert_promises(&mut world);
        assert_gain(&world, C, 1);
    }
}

#[test]
fn invoice_without_an_amount_shows_what_its_payer_has_chosen() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, C, InvoiceRequest { amount_msat: Msat::ZERO, ..build_request(Wait, 0) });
    let fixed_invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    for (invoice, amount) in [(&invoice, None), (&invoice, Some(Msat::ZERO)), (&fixed_invoice, Some(Msat(1)))] {
        assert!(matches!(pay_amount(&mut world, invoice, amount), Err(CommandError::InvalidArgument(_))));
    }
    pay_amount(&mut world, &invoice, Some(AMOUNT)).unwrap();
    assert!(matches!(pay_amount(&mut world, &invoice, Some(Msat(1))), Err(CommandError::Conflict(_))));
    for status in [InvoiceStatus::Accepted, InvoiceStatus::Settled] {
        world.run_for(1000);
        world.inject_fault(C, PowerLoss, 0);
        world.run_for(500);
        let view =
            world.execute_command(C, |switch| switch.settle_invoice(&invoice.payment_hash, None)).unwrap().unwrap();
        assert_eq!((view.status, view.received_msat), (status, Some(AMOUNT)));
    }
    let request = InvoiceRequest { payment_hash: Some(SWAP_PREIMAGE.compute_hash()), ..InvoiceRequest::default() };
    assert!(world.execute_command(C, |switch| switch.create_invoice(request)).unwrap().is_err());
    assert_promises(&mut world);
    assert_gain(&world, C, 1);
}

#[test]
fn keysend_that_both_ends_have_lost_is_not_paid_again() {
    let mut world = start_line();
    send_keysend(&mut world, AMOUNT, Some("refund")).unwrap();
    [A, C].into_iter().for_each(|node| world.inject_fault(node, EmptyDisk, 0));
    world.run_for(2000);
    let payment = send_keysend(&mut world, AMOUNT, Some("refund")).unwrap();
    assert_eq!(payment.failure_reason.as_deref(), Some(OUTCOME_UNKNOWN));
    assert_eq!(send_keysend(&mut world, AMOUNT, None).unwrap().status, PaymentStatus::Settled);
    assert_promises(&mut world);
    assert_gain(&world, C, 2);
}

/// Whoever knows the secret of a keysend can pay it first, with another amount, so that the real one fails.
#[test]
fn invoice_for_a_hash_of_a_guessed_key_does_not_show_the_secret_of_its_keysend() {
    let mut world = start_line();
    let receiver = world.plan.node_ids[C as usize];
    let payment_hash = Some(PaymentHash(blake3::derive_key("sablewire keysend key", &encode(&(receiver, "refund")))));
    let invoice = create_invoice(&mut world, A, InvoiceRequest { payment_hash, ..build_request(Wait, 0) });
    let payment = send_keysend(&mut world, AMOUNT, Some("refund")).unwrap();
    assert_ne!(payment.preimage.unwrap(), derive_keysend_preimage(&receiver, &invoice.payment_secret));
}
