//! Senders that never settle their fulfilled HTLCs, on channels that they share with a customer.

use sablewire_admission::AdmissionConfig;
use sablewire_api::{HoldAction, InvoiceRequest, PaymentOptions, PaymentStatus};
use sablewire_proto::{Msat, Scid, Tick, ledger::LedgerRequest, wire::PeerMessage};
use sablewire_scenario::{FaultAction, NodeIndex};
use sablewire_sim::{Payload, World, WorldConfig};

use crate::support::*;

const CUSTOMER_PATH: [NodeIndex; 4] = [A, B, C, D];
const SINK: NodeIndex = E;
const FIRST_SENDER: NodeIndex = SINK + 1;

/// No node registers, because the timeout is long. Without prepayments, only the limits and the ranks protect the customer.
fn start_hub_network(sender_count: NodeIndex) -> World {
    start_configured_network(sender_count, |config| {
        config.switch.registration_timeout_ms = Some(600_000);
        config.switch.admission.requires_prepayments = false;
    })
}

/// Attaches `sender_count` senders to B. No channel has a base fee.
fn start_configured_network(sender_count: NodeIndex, configure: impl FnOnce(&mut WorldConfig)) -> World {
    let mut channel_ends = vec![[A, B], [B, C], [C, D], [C, SINK]];
    channel_ends.extend((0..sender_count).map(|index| [FIRST_SENDER + index, B]));
    let mut scenario = build_scenario(&channel_ends);
    for policy in scenario.topology.channels.iter_mut().flat_map(|channel| &mut channel.policies) {
        policy.base_fee_msat = Msat::ZERO;
    }
    let mut config = WorldConfig::new(1000, AdmissionConfig::default());
    configure(&mut config);
    let mut world = World::new(&scenario, config).unwrap();
    (0..30).for_each(|_| assert_route_is_usable(&mut world, &CUSTOMER_PATH));
    world
}

fn withhold_settles(world: &mut World) {
    world.run_for(1000);
    world.set_interceptor(|_, envelope| {
        envelope.target < FIRST_SENDER || !matches!(envelope.payload, Payload::Peer(PeerMessage::Fulfill { .. }))
    });
}

fn pay_sink(world: &mut World, sender: NodeIndex, payment_count: usize, amount_msat: Msat, is_endorsed: bool) {
    let options = build_options(world, &[sender, B, C, SINK], Some(Tick(300)));
    let options = PaymentOptions { endorsed: Some(is_endorsed), ..options };
    let request = InvoiceRequest { amount_msat, ..InvoiceRequest::default() };
    let invoices: Vec<_> = (0..payment_count).map(|_| create_invoice(world, SINK, request.clone())).collect();
    world.execute_command(sender, |switch| {
        for invoice in invoices {
            switch.send_payment(invoice, options.clone()).unwrap();
        }
    });
    world.run_for(200);
}

fn count_htlcs(world: &World, payer: NodeIndex, scid: Scid) -> usize {
    get_channel(world, payer, scid).outgoing.proof.htlcs.len()
}

#[test]
fn customer_passes_a_hub_whose_other_senders_withhold_their_settles() {
    for is_endorsed in [false, true] {
        let (mut world, senders) = (start_hub_network(8), FIRST_SENDER..FIRST_SENDER + 8);
        senders.clone().for_each(|sender| pay_sink(&mut world, sender, 50, Msat(1), false));
        withhold_settles(&mut world);
        senders.cycle().take(24).for_each(|sender| pay_sink(&mut world, sender, 180, Msat(1), is_endorsed));
        let htlc_count = count_htlcs(&world, B, BC);
        assert!(htlc_count >= if is_endorsed { 2048 } else { 483 }, "htlc_count {htlc_count}");
        (0..10).for_each(|_| assert_route_is_usable(&mut world, &CUSTOMER_PATH));
    }
}

#[test]
fn senders_with_a_third_of_the_reputation_cannot_fill_a_proof_across_a_restart() {
    let (mut world, senders) = (start_hub_network(8), FIRST_SENDER..FIRST_SENDER + 8);
    for sender in senders.clone() {
        pay_sink(&mut world, sender, 2, AMOUNT, false);
        pay_sink(&mut world, sender, 50, Msat(1), false);
    }
    withhold_settles(&mut world);
    for batch_count in [16, 8] {
        senders.clone().cycle().take(batch_count).for_each(|sender| pay_sink(&mut world, sender, 150, Msat(1), true));
        let htlc_count = count_htlcs(&world, B, BC);
        assert!((2048..2200).contains(&htlc_count), "htlc_count {htlc_count}");
        world.inject_fault(B, FaultAction::Kill, 0);
        world.run_for(10_000);
        assert_route_is_usable(&mut world, &CUSTOMER_PATH);
    }
}

/// Returns the number of HTLCs in the channel BC, whose in-flight cap is 400,000 msat, after two senders in good
/// standing have each left 300 payments of `amount_msat` unsettled.
pub fn count_htlcs_after_withheld_settles(amount_msat: Msat, is_endorsed: bool) -> usize {
    let (mut world, senders) = (start_hub_network(2), FIRST_SENDER..FIRST_SENDER + 2);
    senders.clone().for_each(|sender| pay_sink(&mut world, sender, 50, Msat(1), false));
    let mut policy = world.find_switch(B).unwrap().find_channel(BC).unwrap().policy;
    (policy.max_in_flight_msat, policy.max_htlc_msat) = (Msat(400_000), Msat(400_000));
    world.execute_command(B, |switch| switch.set_channel_policy(BC, policy).unwrap());
    withhold_settles(&mut world);
    senders.cycle().take(6).for_each(|sender| pay_sink(&mut world, sender, 100, amount_msat, is_endorsed));
    count_htlcs(&world, B, BC)
}

#[test]
fn unsettled_htlcs_count_against_the_limits_of_an_unendorsed_htlc() {
    assert_eq!(count_htlcs_after_withheld_settles(Msat(1), false), 483);
    assert_eq!(count_htlcs_after_withheld_settles(Msat(1000), false), 400);
}

#[test]
#[should_panic(expected = "K146:")]
fn unsettled_htlcs_count_against_the_limits_of_an_endorsed_htlc() {
    let htlc_count = count_htlcs_after_withheld_settles(Msat(1), true);
    assert!(htlc_count <= 483, "K146: the channel has {htlc_count} HTLCs");
}

#[test]
#[should_panic(expected = "K147:")]
fn new_customer_passes_a_hub_whose_endorsed_senders_withhold_their_settles() {
    let (mut world, senders, customer) = (start_hub_network(9), FIRST_SENDER..FIRST_SENDER + 8, FIRST_SENDER + 8);
    senders.clone().for_each(|sender| pay_sink(&mut world, sender, 50, Msat(1), false));
    withhold_settles(&mut world);
    senders.cycle().take(24).for_each(|sender| pay_sink(&mut world, sender, 180, Msat(1), true));
    assert!(count_htlcs(&world, B, BC) >= 2048);
    world.set_interceptor(move |_, envelope| {
        !(FIRST_SENDER..customer).contains(&envelope.target)
            || !matches!(envelope.payload, Payload::Peer(PeerMessage::Fulfill { .. }))
    });
    assert_route_is_usable(&mut world, &CUSTOMER_PATH);
    let payment_hash = send_payment(&mut world, &[customer, B, C, D], HoldAction::Settle, 0);
    assert_eq!(get_status(&world, customer, payment_hash), PaymentStatus::Settled, "K147: the customer is refused");
}

/// The senders ignore their fulfills, and the sink never registers.
fn withhold_settles_and_claims(world: &mut World) {
    world.run_for(1000);
    world.set_interceptor(|_, envelope| match envelope.payload {
        Payload::Peer(PeerMessage::Fulfill { .. }) => envelope.target < FIRST_SENDER,
        Payload::Request(LedgerRequest::Submit(_)) => envelope.source != SINK,
        _ => true,
    });
}

fn send_jams(world: &mut World, sender: NodeIndex, jam_count: usize, amount_msat: Msat) {
    for _ in 0..jam_count {
        let invoice = create_invoice(world, SINK, InvoiceRequest { amount_msat, ..InvoiceRequest::default() });
        pay_invoice(world, &[sender, B, C, SINK], &invoice, None);
        world.run_for(2);
    }
}

fn pay_as_newcomer(world: &mut World, newcomer: NodeIndex) -> PaymentStatus {
    let invoice = create_invoice(world, D, build_request(HoldAction::Settle, 0));
    pay_invoice(world, &[newcomer, B, C, D], &invoice, None);
    world.run_for(1000);
    get_status(world, newcomer, invoice.payment_hash)
}

#[test]
fn withheld_settles_without_a_fee_prepay_for_the_last_slots_and_are_registered() {
    for has_standing in [false, true] {
        let mut world = start_configured_network(2, |_| {});
        pay_sink(&mut world, FIRST_SENDER, 50 * usize::from(has_standing), Msat(1), false);
        withhold_settles_and_claims(&mut world);
        send_jams(&mut world, FIRST_SENDER, 300, Msat(1));
        let paid_fees = get_totals(&world, FIRST_SENDER).upfront_fee_paid_msat;
        send_jams(&mut world, FIRST_SENDER + 1, 300, Msat(1));
        assert!(paid_fees < Msat(2000), "paid_fees {paid_fees}");
        let excess_count = count_htlcs(&world, B, BC) as u64 - 411;
        assert!(get_totals(&world, FIRST_SENDER + 1).upfront_fee_paid_msat.0 >= 600 * excess_count);
        world.run_for(12_000);
        assert_eq!(count_htlcs(&world, B, BC), 411, "has_standing {has_standing}");
        assert_eq!(pay_as_newcomer(&mut world, A), PaymentStatus::Settled);
    }
}

#[test]
fn withheld_settles_without_a_fee_lock_at_most_a_quarter_of_the_in_flight_cap() {
    let mut world = start_configured_network(1, |_| {});
    let mut policy = world.find_switch(B).unwrap().find_channel(BC).unwrap().policy;
    (policy.max_in_flight_msat, policy.max_htlc_msat) = (Msat(40_000_000), Msat(40_000_000));
    world.execute_command(B, |switch| switch.set_channel_policy(BC, policy).unwrap());
    withhold_settles_and_claims(&mut world);
    send_jams(&mut world, FIRST_SENDER, 100, Msat(500_000));
    world.run_for(45_000);
    assert_eq!(count_htlcs(&world, B, BC), 20);
}

#[test]
fn forwarder_registers_after_eight_seconds_only_on_a_crowded_channel() {
    for (jam_count, expected_count) in [(200, 200), (300, 0)] {
        let mut world = start_configured_network(1, |_| {});
        let policy = world.find_switch(B).unwrap().find_channel(BC).unwrap().policy;
        let policy = sablewire_proto::graph::ChannelPolicy { base_fee_msat: Msat(1000), ..policy };
        world.execute_command(B, |switch| switch.set_channel_policy(BC, policy).unwrap());
        world.run_for(10_000);
        withhold_settles_and_claims(&mut world);
        pay_sink(&mut world, FIRST_SENDER, jam_count, Msat(1), false);
        world.run_for(11_000);
        assert_eq!(count_htlcs(&world, B, BC), expected_count, "jam_count {jam_count}");
    }
}
