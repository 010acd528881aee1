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

#[test]
fn limit_fails_no_payment_to_a_receiver_that_restarts_within_two_seconds() {
    for (channel_count, outage_ms) in combine_cases([1, 2, 5], [100, 1000, 1800]) {
        let forwarders: Vec<NodeIndex> = (5..15).collect();
        let dead_channels = forwarders.iter().flat_map(|&forwarder| [[B, forwarder], [forwarder, D]]);
        let last_hops = (15..15 + channel_count).flat_map(|forwarder| [[B, forwarder], [forwarder, C]]);
        let channels: Vec<_> = dead_channels.chain(last_hops).chain([[A, B], [B, E]]).collect();
        let mut world = start_network(&channels, |_| {});
        world.run_for(1000);
        forwarders.iter().for_each(|&forwarder| world.inject_fault(forwarder, Kill, 45_000));
        world.run_for(1000);
        for expected_attempt_count in [8, 4] {
            let invoice = create_invoice(&mut world, D, build_request(HoldAction::Settle, 0));
            pay_with_retries(&mut world, A, &invoice).unwrap();
            wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Failed);
            assert_eq!(world.resolved_payments.last().unwrap().2.attempt_count, expected_attempt_count);
        }
        let invoice = create_invoice(&mut world, C, build_request(HoldAction::Settle, 0));
        world.inject_fault(C, Kill, outage_ms);
        world.run_for(20);
        pay_with_retries(&mut world, A, &invoice).unwrap();
        world.run_for(5000);
        assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Settled);
    }
}
