//! Payments in parts. A pays D over the forwarders B, C and E, whose channels each carry at most [`DEPOSIT`].

use sablewire_admission::PolicyKind;
use sablewire_api::{
    FailedHop, HoldAction, HtlcState, InvoiceRequest, InvoiceStatus, PaymentOptions, PaymentStatus, PaymentView,
    PeerLimits,
};
use sablewire_proto::{Msat, Scid, invoice::Invoice, wire::PeerMessage};
use sablewire_scenario::{FaultAction, NodeIndex};
use sablewire_sim::{Payload, Situation, World, WorldConfig};

use crate::support::*;

const LARGE_AMOUNT: Msat = Msat(DEPOSIT.0 / 10 * 12);
const DIAMOND: [[NodeIndex; 2]; 4] = [[A, B], [B, D], [A, C], [C, D]];
const BD: Scid = Scid(2);

fn start_diamond() -> World {
    start_network(&DIAMOND, |_| {})
}

fn start_large_payment(world: &mut World, action: HoldAction, hold_ms: u64) -> Invoice {
    let invoice =
        create_invoice(world, D, InvoiceRequest { amount_msat: LARGE_AMOUNT, ..build_request(action, hold_ms) });
    pay_with_retries(world, A, &invoice).unwrap();
    invoice
}

fn wait_for_result(world: &mut World, invoice: &Invoice, timeout_ms: u64) -> PaymentView {
    let get_view = |world: &World| world.find_switch(A)?.find_payment_by_hash(&invoice.payment_hash);
    assert!(world.run_until(timeout_ms, |world| get_view(world).is_some_and(|view| view.resolved_at_ms.is_some())));
    get_view(world).unwrap()
}

/// Lets `forwarder` spend its whole balance towards D.
fn deplete_channel(world: &mut World, forwarder: NodeIndex) {
    let invoice = create_invoice(world, D, InvoiceRequest { amount_msat: DEPOSIT, ..InvoiceRequest::default() });
    pay_invoice(world, &[forwarder, D], &invoice, None);
    wait_for_status(world, forwarder, invoice.payment_hash, PaymentStatus::Settled);
}

#[track_caller]
fn assert_paid_once(world: &mut World, invoice: &Invoice, expected_attempt_count: u32) {
    let view = wait_for_result(world, invoice, 30_000);
    assert_eq!((view.status, view.attempt_count), (PaymentStatus::Settled, expected_attempt_count), "{view:?}");
    assert_promises(world);
    assert_eq!(get_invoice_status(world, D, invoice), InvoiceStatus::Settled);
    assert_eq!(get_totals(world, A).sent_msat, LARGE_AMOUNT);
}

#[test]
fn amount_above_every_route_is_paid_in_parts_without_the_ledger() {
    let mut world = start_diamond();
    let invoice = start_large_payment(&mut world, HoldAction::Settle, 0);
    assert_paid_once(&mut world, &invoice, 1);
    let view = wait_for_result(&mut world, &invoice, 0);
    let mut routes: Vec<_> = view.routes.iter().map(|route| route.scids.clone()).collect();
    routes.sort();
    assert_eq!(routes, [[AB, BD], [Scid(3), Scid(4)]]);
    assert_eq!(view.routes.iter().map(|route| route.amount_msat).sum::<Msat>(), LARGE_AMOUNT);
    assert_eq!(view.routes.iter().map(|route| route.success_fee_msat).sum::<Msat>(), view.success_fee_msat);
    assert_eq!(get_totals(&world, D).received_msat, LARGE_AMOUNT);
    assert_eq!(world.get_ledger_state().registrations().len(), 0);
}

#[test]
fn max_parts_bounds_the_split() {
    let mut world = start_diamond();
    let invoice = create_invoice(&mut world, D, InvoiceRequest { amount_msat: LARGE_AMOUNT, ..Default::default() });
    let mut send_payment = |max_parts| {
        let options = PaymentOptions { max_parts: Some(max_parts), ..PaymentOptions::default() };
        world.execute_command(A, |switch| switch.send_payment(invoice.clone(), options)).unwrap()
    };
    assert_eq!(send_payment(17).unwrap_err().to_string(), "max_parts 17 is outside 1 to 16");
    send_payment(1).unwrap();
    let view = wait_for_result(&mut world, &invoice, 2000);
    assert_eq!((view.failure_reason.as_deref(), view.attempt_count), (Some("no_route"), 0));
}

pub fn pay_beside_empty_forwarder(forwarder: NodeIndex) -> World {
    let mut world = start_network(&[&DIAMOND[..], &[[A, E], [E, D]]].concat(), |_| {});
    deplete_channel(&mut world, forwarder);
    let invoice = start_large_payment(&mut world, HoldAction::Settle, 0);
    assert_paid_once(&mut world, &invoice, 1);
    world
}

#[test]
fn refused_part_is_replaced_within_its_attempt() {
    let worlds = [B, C, E].map(pay_beside_empty_forwarder);
    // The first parts use two of the three routes.
    assert_eq!(worlds.iter().map(|world| world.compute_coverage().get_count(Situation::ReplacedPart)).sum::<u64>(), 2);
}

#[test]
fn incomplete_set_times_out_and_leaves_the_invoice_open() {
    let mut world = start_diamond();
    deplete_channel(&mut world, C);
    let invoice = start_large_payment(&mut world, HoldAction::Settle, 0);
    let view = wait_for_result(&mut world, &invoice, 1000);
    assert_eq!(view.failure_reason.as_deref(), Some("insufficient_balance"));
    let node_id = world.plan.node_ids[C as usize];
    assert_eq!(view.failed_hop, Some(FailedHop { hop_index: 1, scid: Scid(4), node_id }));
    assert_promises(&mut world);
    assert_eq!(get_invoice_status(&world, D, &invoice), InvoiceStatus::Open);
    assert_eq!(get_balance(&world, B, BD), DEPOSIT);
}

#[test]
fn registration_pays_every_part_if_one_fulfill_is_withheld() {
    let mut world = start_diamond();
    world.set_interceptor(|_, envelope| {
        envelope.source != C || !matches!(envelope.payload, Payload::Peer(PeerMessage::Fulfill { .. }))
    });
    let invoice = start_large_payment(&mut world, HoldAction::Settle, 0);
    world.run_for(300);
    assert_eq!(get_totals(&world, D).received_msat, Msat::ZERO);
    assert_paid_once(&mut world, &invoice, 1);
    assert_eq!(world.get_ledger_state().registrations().len(), 1);
}

#[test]
fn payment_is_pending_until_every_settle_is_acknowledged() {
    let mut world = start_diamond();
    capture_messages(&mut world, |envelope| {
        envelope.source == C && matches!(envelope.payload, Payload::Peer(PeerMessage::Ack { .. }))
    });
    let invoice = start_large_payment(&mut world, HoldAction::Settle, 0);
    wait_until(&mut world, |world| get_invoice_status(world, D, &invoice) == InvoiceStatus::Settled);
    world.run_for(100);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Pending);
    reconnect_hosts(&mut world, A, C);
    assert_paid_once(&mut world, &invoice, 1);
}

/// The lost period has replaced the part that B has refused, and the receiver has registered the lock.
#[test]
fn rolled_back_sender_does_not_pay_a_part_that_it_has_replaced() {
    let mut scenario = build_scenario(&[&DIAMOND[..], &[[A, E], [E, D]]].concat());
    // The first parts avoid E.
    scenario.topology.channels[5].policies[0].base_fee_msat = Msat(3_000_000);
    let mut world = start_scenario(&scenario, |_| {});
    deplete_channel(&mut world, B);
    world.inject_fault(B, FaultAction::Pause, 100);
    world.set_interceptor(|_, envelope| {
        envelope.source != C || !matches!(envelope.payload, Payload::Peer(PeerMessage::Fulfill { .. }))
    });
    let invoice = start_large_payment(&mut world, HoldAction::Settle, 0);
    world.run_for(50);
    world.back_up_disk(A);
    wait_until(&mut world, |world| world.get_ledger_state().registrations().len() == 1);
    world.partition_hosts(A, B, 10_000);
    restore_disk(&mut world, A, Restore::HiddenRollback, 0);
    [C, E].into_iter().for_each(|peer| world.partition_hosts(A, peer, 10_000));
    world.run_for(9000);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Pending);
    assert_promises(&mut world);
    assert_eq!(get_invoice_status(&world, D, &invoice), InvoiceStatus::Settled);
    assert_eq!(get_totals(&world, B).surplus_msat, Msat::ZERO);
}

#[test]
fn part_at_a_silent_forwarder_is_followed_by_a_new_attempt() {
    let count_attempts = |silent_forwarder| {
        let mut world = start_network(&[&DIAMOND[..], &[[A, E], [E, D]]].concat(), |_| {});
        world.inject_fault(silent_forwarder, FaultAction::Pause, 20_000);
        let invoice = start_large_payment(&mut world, HoldAction::Settle, 0);
        let attempt_count = wait_for_result(&mut world, &invoice, 10_000).attempt_count;
        assert_paid_once(&mut world, &invoice, attempt_count);
        attempt_count
    };
    // The first attempt uses two of the three routes.
    assert_eq!([B, C, E].map(count_attempts).iter().sum::<u32>(), 5);
}

#[test]
fn held_parts_survive_a_restart_of_any_node() {
    for node in [A, B, D] {
        let mut world = start_diamond();
        let invoice = start_large_payment(&mut world, HoldAction::Settle, 2000);
        wait_until(&mut world, |world| get_invoice_status(world, D, &invoice) == InvoiceStatus::Accepted);
        world.run_for(600);
        world.inject_fault(node, FaultAction::PowerLoss, 100);
        assert_paid_once(&mut world, &invoice, 1);
    }
}

#[test]
fn cancellation_fails_every_part() {
    let mut world = start_diamond();
    let invoice = start_large_payment(&mut world, HoldAction::Settle, 2000);
    wait_until(&mut world, |world| get_invoice_status(world, D, &invoice) == InvoiceStatus::Accepted);
    cancel_invoice(&mut world, D, invoice.payment_hash);
    assert_eq!(wait_for_result(&mut world, &invoice, 100).failure_reason.as_deref(), Some("payment_rejected"));
    assert_promises(&mut world);
    assert_eq!(get_invoice_status(&world, D, &invoice), InvoiceStatus::Cancelled);
}

/// Each attacker has a slot for only the first of its two parts, and so leaves an incomplete set at D.
#[test]
fn incomplete_sets_take_a_bounded_share_of_the_slots_of_a_shop() {
    let attackers = E..E + 40;
    let mut ends = vec![[A, B], [B, D], [C, B]];
    ends.extend(attackers.clone().map(|attacker| [attacker, B]));
    let mut scenario = build_scenario(&ends);
    scenario.topology.channels[1].policies[0].max_htlc_count = 30;
    scenario.topology.channels[2..].iter_mut().for_each(|channel| channel.policies[0].max_htlc_msat = AMOUNT);
    let mut config = WorldConfig::new(TICK_MS, Default::default());
    config.switch.admission.policy = PolicyKind::UpfrontOnly;
    let mut world = World::new(&scenario, config).unwrap();
    let request = InvoiceRequest { amount_msat: Msat(3 * AMOUNT.0 / 2), ..InvoiceRequest::default() };
    let mut peak_count = 0;
    for attacker in attackers {
        let (invoice, peer) = (create_invoice(&mut world, D, request.clone()), world.plan.node_ids[B as usize]);
        world.execute_command(attacker, |switch| {
            switch.set_peer_limits(peer, PeerLimits { max_outgoing_htlc_count: Some(1), ..PeerLimits::default() });
            switch.send_payment(invoice, PaymentOptions::default()).unwrap();
        });
        world.run_for(10);
        let htlcs = world.find_switch(D).unwrap().list_htlcs();
        peak_count = htlcs.filter(|htlc| htlc.state == HtlcState::Pending).count().max(peak_count);
    }
    assert_eq!(peak_count, 7);
    // A payment over one route, and one in parts, settle in their first attempt.
    for sender in [A, C] {
        let invoice = create_invoice(&mut world, D, request.clone());
        pay_with_retries(&mut world, sender, &invoice).unwrap();
        world.run_for(30);
        let view = world.find_switch(sender).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap();
        assert_eq!((view.status, view.attempt_count), (PaymentStatus::Settled, 1));
    }
}

/// A and E pay at most `AMOUNT` over each of their channels to B and C.
fn start_narrow_diamond() -> World {
    let mut scenario = build_scenario(&[&DIAMOND[..], &[[E, B], [E, C]]].concat());
    for index in [0, 2, 4, 5] {
        scenario.topology.channels[index].policies[0].max_in_flight_msat = AMOUNT;
    }
    start_scenario(&scenario, |_| {})
}

/// E has the invoice too, and delivers only one of its two parts.
#[test]
fn incomplete_set_of_another_payer_does_not_block_its_invoice() {
    let mut world = start_narrow_diamond();
    let request = InvoiceRequest { amount_msat: Msat(3 * AMOUNT.0 / 2), ..InvoiceRequest::default() };
    let invoice = create_invoice(&mut world, D, request);
    world.set_interceptor(|_, envelope| {
        (envelope.source, envelope.target) != (E, C)
            || !matches!(envelope.payload, Payload::Peer(PeerMessage::Update(_)))
    });
    pay_with_retries(&mut world, E, &invoice).unwrap();
    wait_until(&mut world, |world| world.find_switch(D).unwrap().list_htlcs().count() == 1);
    pay_with_retries(&mut world, A, &invoice).unwrap();
    let view = wait_for_result(&mut world, &invoice, 300);
    assert_eq!((view.status, view.attempt_count, view.routes.len()), (PaymentStatus::Settled, 1, 2), "{view:?}");
    world.run_for(2000);
    assert_eq!(get_totals(&world, D).received_msat, invoice.amount_msat);
}

#[test]
fn receiver_without_the_ledger_takes_parts_as_it_takes_one_route() {
    // It refuses a first attempt with a claim deadline. The claim window of the largest amount leaves no room for one.
    for (start_world, amount_msat, expected_counts) in [
        (start_diamond as fn() -> World, AMOUNT, (2, 1)),
        (start_narrow_diamond, Msat(3 * AMOUNT.0 / 2), (2, 2)),
        (start_diamond, LARGE_AMOUNT, (1, 2)),
    ] {
        let mut world = start_world();
        world.run_for(100);
        let invoice = create_invoice(&mut world, D, InvoiceRequest { amount_msat, ..InvoiceRequest::default() });
        world.partition_hosts(D, sablewire_sim::LEDGER, 10_000);
        world.run_for(3000);
        pay_with_retries(&mut world, A, &invoice).unwrap();
        let view = wait_for_result(&mut world, &invoice, 1000);
        assert_eq!((view.status, (view.attempt_count, view.routes.len())), (PaymentStatus::Settled, expected_counts));
        assert_promises(&mut world);
    }
}

/// Both parts cross the channel from B to C, and each is refused before the sender has learned of the other refusal.
#[test]
fn parts_pass_a_slow_forwarder_that_they_cannot_avoid() {
    let mut scenario = build_scenario(&[[A, B], [B, C], [C, D], [B, E], [B, E + 1]]);
    scenario.topology.channels[0].policies[0].max_htlc_msat = AMOUNT;
    let mut world = start_scenario(&scenario, |_| {});
    let request = InvoiceRequest { amount_msat: Msat(3 * AMOUNT.0 / 2), ..InvoiceRequest::default() };
    let [first, second] = [(); 2].map(|()| create_invoice(&mut world, D, request.clone()));
    world.run_for(1000);
    world.inject_fault(C, FaultAction::Pause, 700);
    pay_with_retries(&mut world, A, &first).unwrap();
    world.run_for(500);
    pay_with_retries(&mut world, A, &second).unwrap();
    let view = wait_for_result(&mut world, &second, 5000);
    assert_eq!(view.status, PaymentStatus::Settled, "{view:?}");
    assert_eq!(get_totals(&world, B).refused_forward_count, 2);
    assert_promises(&mut world);
}

#[test]
fn balance_failures_extend_only_the_default_number_of_attempts() {
    for (max_attempt_count, expected) in [(None, 16), (Some(8), 8)] {
        let forwarders = E..E + 20;
        let ends: Vec<_> = forwarders.clone().flat_map(|node| [[A, node], [node, D]]).chain([[B, C]]).collect();
        let mut world = start_network(&ends, |_| {});
        forwarders.for_each(|forwarder| deplete_channel(&mut world, forwarder));
        let invoice = create_invoice(&mut world, D, InvoiceRequest { amount_msat: AMOUNT, ..Default::default() });
        let options = PaymentOptions { max_attempt_count, max_parts: Some(1), ..PaymentOptions::default() };
        world.execute_command(A, |switch| switch.send_payment(invoice.clone(), options)).unwrap().unwrap();
        let view = wait_for_result(&mut world, &invoice, 2000);
        assert_eq!((view.failure_reason.as_deref(), view.attempt_count), (Some("insufficient_balance"), expected));
    }
}

#[test]
fn refusal_for_a_slow_forwarder_does_not_hide_a_refilled_channel() {
    let mut world = start_network(&[[A, B], [B, C], [C, D], [B, E], [B, E + 1]], |_| {});
    let request = InvoiceRequest { amount_msat: AMOUNT, ..InvoiceRequest::default() };
    let [refused, stalled, last] = [(); 3].map(|()| create_invoice(&mut world, D, request.clone()));
    let send_payment = |world: &mut World, invoice: &Invoice| {
        let options = PaymentOptions { max_parts: Some(1), ..PaymentOptions::default() };
        world.execute_command(A, |switch| switch.send_payment(invoice.clone(), options)).unwrap().unwrap();
    };
    deplete_channel(&mut world, C);
    send_payment(&mut world, &refused);
    assert_eq!(wait_for_result(&mut world, &refused, 1000).failure_reason.as_deref(), Some("insufficient_balance"));
    let refill = create_invoice(&mut world, C, InvoiceRequest { amount_msat: DEPOSIT, ..InvoiceRequest::default() });
    pay_invoice(&mut world, &[D, C], &refill, None);
    world.run_for(500);
    world.inject_fault(C, FaultAction::Pause, 700);
    send_payment(&mut world, &stalled);
    world.run_for(500);
    send_payment(&mut world, &last);
    let view = wait_for_result(&mut world, &last, 5000);
    assert_eq!((view.status, view.attempt_count), (PaymentStatus::Settled, 2), "{view:?}");
}
