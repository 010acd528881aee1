//! What senders and receivers report after a force-close or a data loss.

use sablewire_scenario::FaultAction::{EmptyDisk, Isolate, Kill};
use sablewire_sim::LEDGER;
use sablewire_switch::api::{
    HoldAction::{Fail, Settle},
    InvoiceStatus, PaymentStatus,
};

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
fn fulfill_on_a_closing_channel_settles_nothing_without_a_registration() {
    let mut world = start_line();
    let payment_hash = send_payment(&mut world, &[A, B], Settle, 100);
    for node in [A, B] {
        world.partition_hosts(node, LEDGER, 200 * TICK_MS);
    }
    world.close_channel(A, AB, true);
    assert_promises(&mut world);
    assert_eq!((get_status(&world, A, payment_hash), get_balance(&world, A, AB)), (PaymentStatus::Failed, DEPOSIT));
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
