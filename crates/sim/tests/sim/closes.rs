//! What nodes report when a force-close overtakes a settle. The campaign found each of these cases.

use sablewire_scenario::FaultAction::Isolate;
use sablewire_sim::LEDGER;
use sablewire_switch::api::{HoldAction::Settle, InvoiceStatus, PaymentStatus};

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
