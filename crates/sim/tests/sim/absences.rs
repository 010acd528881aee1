//! Senders avoid the nodes that the ledger lists as absent, and the list alone stops no payment.

use sablewire_api::{HoldAction, PaymentStatus};
use sablewire_scenario::{
    FaultAction::{Kill, Pause},
    NodeIndex,
};
use sablewire_sim::{LEDGER, World};

use crate::{deadlines::pay_with_timeout, support::*};

/// A silent node is listed, and a sender has the list, after this long.
const LISTING_TIME_MS: u64 = 11_000;

/// Returns the status, the attempt count and the hop count of a payment from A to C, after `prepare` has run.
fn pay_receiver(world: &mut World, prepare: impl FnOnce(&mut World)) -> (PaymentStatus, u32, u32) {
    let invoice = create_invoice(world, C, build_request(HoldAction::Settle, 0));
    prepare(world);
    pay_with_timeout(world, A, &invoice, None);
    wait_until(world, |world| get_status(world, A, invoice.payment_hash) != PaymentStatus::Pending);
    let view = world.find_switch(A).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap();
    (view.status, view.attempt_count, view.hop_count)
}

/// Starts a network in which B reaches C over each of six forwarders, and over a longer route. A has made one payment.
fn start_fan() -> (World, Vec<NodeIndex>) {
    let forwarders: Vec<NodeIndex> = (3..9).collect();
    let channels = forwarders.iter().flat_map(|&forwarder| [[B, forwarder], [forwarder, C]]);
    let long_route = [[A, B], [B, 9], [9, 10], [10, 11], [11, C]];
    let mut world = start_network(&channels.chain(long_route).collect::<Vec<_>>(), |_| {});
    assert_eq!(pay_receiver(&mut world, |_| {}), (PaymentStatus::Settled, 1, 3));
    (world, forwarders)
}

#[test]
fn first_attempt_avoids_absent_forwarders_until_they_return() {
    for action in [Kill, Pause] {
        let (mut world, forwarders) = start_fan();
        forwarders.iter().for_each(|&forwarder| world.inject_fault(forwarder, action, 15_000));
        assert_eq!(pay_receiver(&mut world, |world| world.run_for(LISTING_TIME_MS)), (PaymentStatus::Settled, 1, 5));
        assert_eq!(pay_receiver(&mut world, |world| world.run_for(LISTING_TIME_MS)), (PaymentStatus::Settled, 1, 3));
        assert_promises(&mut world);
    }
}

#[test]
fn second_payment_to_an_absent_receiver_makes_two_attempts_and_outlasts_its_restart() {
    for (remaining_outage_ms, expected) in [(3000, PaymentStatus::Settled), (20_000, PaymentStatus::Failed)] {
        for action in [Kill, Pause] {
            let (mut world, _) = start_fan();
            let fail_receiver = |world: &mut World| {
                let first_invoice = create_invoice(world, C, build_request(HoldAction::Settle, 0));
                world.inject_fault(C, action, LISTING_TIME_MS + 5000 + remaining_outage_ms);
                world.run_for(LISTING_TIME_MS);
                pay_with_timeout(world, A, &first_invoice, None);
                world.run_for(5000);
                assert_eq!(get_status(world, A, first_invoice.payment_hash), PaymentStatus::Failed);
            };
            assert_eq!(pay_receiver(&mut world, fail_receiver), (expected, 2, 3), "{action:?}");
            assert_promises(&mut world);
        }
    }
}

#[test]
fn only_forwarder_is_used_at_once_although_the_ledger_misses_it() {
    let mut world = start_network(&[[A, B], [B, C], [A, D], [D, E]], |_| {});
    assert_eq!(pay_receiver(&mut world, |_| {}), (PaymentStatus::Settled, 1, 2));
    world.partition_hosts(B, LEDGER, 20_000);
    world.run_for(LISTING_TIME_MS);
    assert_eq!(pay_receiver(&mut world, |_| {}), (PaymentStatus::Settled, 1, 2));
    assert_promises(&mut world);
}

#[test]
fn receiver_that_has_lost_the_ledger_and_most_of_its_peers_is_paid() {
    let (mut world, forwarders) = start_fan();
    forwarders[..5].iter().chain(&[LEDGER]).for_each(|&peer| world.partition_hosts(C, peer, 20_000));
    let (status, attempt_count, _) = pay_receiver(&mut world, |world| world.run_for(LISTING_TIME_MS));
    assert_eq!(status, PaymentStatus::Settled);
    assert!(attempt_count > 3, "attempt_count {attempt_count}");
    assert_promises(&mut world);
}
