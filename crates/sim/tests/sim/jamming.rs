//! Reputation across a peer's channels, and the operator's limits on forwards, under default settings.

use sablewire_admission::{AdmissionConfig, Headroom};
use sablewire_api::{HoldAction, InvoiceRequest, InvoiceStatus, PaymentOptions, PaymentStatus};
use sablewire_proto::{Msat, PaymentHash, wire::PeerMessage};
use sablewire_scenario::{
    FaultAction::{Kill, Pause},
    NodeIndex,
};
use sablewire_sim::World;
use sablewire_switch::config::SwitchConfig;

use crate::support::*;

/// A is a customer of the shop C, and D is a stranger. The checker models only the channels of the genesis state.
fn start_shop_network(configure: impl FnOnce(&mut SwitchConfig)) -> World {
    start_network(&[[A, B], [B, C], [D, B]], |config| {
        (config.is_checked, config.ledger.tick_ms, config.switch.admission) = (false, 1000, AdmissionConfig::default());
        configure(&mut config.switch);
    })
}

fn settle_payments(world: &mut World, path: &[NodeIndex], payment_count: usize) {
    for _ in 0..payment_count {
        assert_route_is_usable(world, path);
        world.run_for(300);
    }
}

fn start_hold(world: &mut World, path: &[NodeIndex], amount_msat: Msat, hold_ms: u64) -> PaymentHash {
    let request = InvoiceRequest { amount_msat, ..build_request(HoldAction::Fail, hold_ms) };
    let invoice = create_invoice(world, path[path.len() - 1], request);
    pay_invoice(world, path, &invoice, None);
    world.run_for(300);
    invoice.payment_hash
}

#[test]
fn reopened_channel_keeps_the_reserve_of_its_customers() {
    for has_restart in [false, true] {
        let (mut world, capacity) = (start_shop_network(|_| {}), Msat(DEPOSIT.0 / 2));
        settle_payments(&mut world, &[A, B, C], 50);
        world.execute_command(B, |switch| switch.close_channel(BC, false).unwrap());
        wait_until(&mut world, |world| is_closed(world, BC));
        let shop = world.plan.node_ids[C as usize];
        world.execute_command(B, |switch| switch.open_channel(1, shop, capacity, Msat::ZERO, false).unwrap());
        world.run_for(10_000);
        if has_restart {
            world.inject_fault(B, Kill, 0);
            world.run_for(10_000);
        }
        let payment_hash = start_hold(&mut world, &[D, B, C], Msat(capacity.0 / 10_000 * 9999), 90_000);
        settle_payments(&mut world, &[A, B, C], 50);
        assert_result(&world, D, payment_hash, PaymentStatus::Failed, "channel_congested");
    }
}

#[test]
fn new_peer_limits_apply_until_a_peer_has_a_history_or_its_own_limits() {
    let mut world = start_shop_network(|config| {
        config.new_peer_limits.max_incoming_htlc_count = Some(1);
        config.new_peer_limits.max_outgoing_htlc_count = Some(2);
    });
    let count_admitted_holds = |world: &mut World, path: [NodeIndex; 3]| {
        let hashes = [(); 4].map(|()| start_hold(world, &path, AMOUNT, 5000));
        let statuses = hashes.map(|payment_hash| get_status(world, path[0], payment_hash));
        world.run_for(6000);
        statuses.into_iter().filter(|status| *status == PaymentStatus::Pending).count()
    };
    assert_eq!(count_admitted_holds(&mut world, [A, B, C]), 1);
    settle_payments(&mut world, &[A, B, C], 21);
    for (path, expected_count) in [([A, B, C], 4), ([D, B, C], 1), ([A, B, D], 2)] {
        assert_eq!(count_admitted_holds(&mut world, path), expected_count, "{path:?}");
    }
    let stranger = world.plan.node_ids[D as usize];
    let limits = sablewire_api::PeerLimits { max_incoming_htlc_count: Some(3), ..Default::default() };
    world.execute_command(B, |switch| switch.set_peer_limits(stranger, limits));
    assert_eq!(count_admitted_holds(&mut world, [D, B, C]), 3);
}

#[test]
fn max_forward_expiry_limits_forwards_and_not_own_payments() {
    let mut world = start_shop_network(|config| config.max_forward_expiry_ticks = 500);
    // The last hop expires 120 ticks after the hold.
    let refused_hash = start_hold(&mut world, &[A, B, C], AMOUNT, 382_000);
    assert_result(&world, A, refused_hash, PaymentStatus::Failed, "expiry_out_of_range");
    for (path, hold_ms) in [(&[A, B, C][..], 378_000), (&[B, C], 2_000_000)] {
        let payment_hash = start_hold(&mut world, path, AMOUNT, hold_ms);
        assert_eq!(get_status(&world, path[0], payment_hash), PaymentStatus::Pending, "{path:?}");
    }
}

#[test]
fn swap_that_announces_no_hold_is_endorsed_only_on_request() {
    for endorsed in [None, Some(true)] {
        let mut world = start_shop_network(|_| {});
        let messages = record_messages(&mut world, A, B);
        let invoice = create_swap_invoice(&mut world, C, HoldAction::Wait);
        let options = PaymentOptions { endorsed, ..build_options(&world, &[A, B, C], None) };
        world.execute_command(A, |switch| switch.send_payment(invoice.clone(), options).unwrap());
        wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Accepted);
        let mut flags = Vec::new();
        for message in messages.take() {
            if let PeerMessage::Update(update) = message {
                flags.extend(update.routing.iter().map(|routing| routing.is_endorsed));
            }
        }
        // The first add is the reservation.
        assert_eq!(flags, [endorsed.is_some(); 2], "endorsed {endorsed:?}");
    }
}

#[test]
fn reservation_has_the_grace_period_of_a_fulfill() {
    for (pause_ms, is_penalized) in [(600, false), (1500, true)] {
        let mut world = start_shop_network(|_| {});
        let invoice = create_swap_invoice(&mut world, C, HoldAction::Wait);
        // An allowance price of 1/2.
        let headroom = Some(Headroom([56, 128, u8::MAX, u8::MAX]));
        let options = PaymentOptions { headroom, ..build_options(&world, &[A, B, C], None) };
        world.inject_fault(C, Pause, pause_ms);
        world.execute_command(A, |switch| switch.send_payment(invoice.clone(), options).unwrap());
        world.run_for(2000);
        let switch = world.find_switch(B).unwrap();
        let allowance = switch.admission().describe_peer([BC.0], switch.admission_time_ms()).allowance;
        assert_eq!(allowance < 1.0, is_penalized, "pause_ms {pause_ms}, allowance {allowance}");
    }
}
