//! A sender whose payments keep failing at unavailable peers stops retrying them early.

use sablewire_api::{HoldAction, PaymentStatus};
use sablewire_scenario::{FaultAction::Kill, NodeIndex};
use sablewire_sim::World;

use crate::{deadlines::pay_with_timeout, support::*};

/// Returns the status and the attempt count of a payment from A to C.
fn pay_receiver(world: &mut World, timeout_seconds: Option<u32>) -> (PaymentStatus, u32) {
    let invoice = create_invoice(world, C, build_request(HoldAction::Settle, 0));
    pay_with_timeout(world, A, &invoice, timeout_seconds);
    wait_until(world, |world| get_status(world, A, invoice.payment_hash) != PaymentStatus::Pending);
    let view = world.find_switch(A).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap();
    (view.status, view.attempt_count)
}

#[test]
fn default_payments_make_four_attempts_for_30_seconds_after_one_has_found_only_unavailable_peers() {
    use PaymentStatus::{Failed, Settled};
    let forwarders: Vec<NodeIndex> = (3..13).collect();
    let channels = forwarders.iter().flat_map(|&forwarder| [[B, forwarder], [forwarder, C]]).chain([[A, B]]);
    let mut world = start_network(&channels.collect::<Vec<_>>(), |_| {});
    world.run_for(1000);
    forwarders.iter().for_each(|&forwarder| world.inject_fault(forwarder, Kill, 45_000));
    world.run_for(1000);
    assert_eq!(pay_receiver(&mut world, None), (Failed, 8));
    assert_eq!(pay_receiver(&mut world, None), (Failed, 4));
    assert_eq!(pay_receiver(&mut world, Some(20)), (Failed, 8), "timeout_seconds lifts the limit");
    world.run_for(31_000);
    assert_eq!(pay_receiver(&mut world, None), (Failed, 8));
    world.run_for(20_000);
    assert_eq!(pay_receiver(&mut world, None), (Settled, 1));
    assert_promises(&mut world);
}
