//! Payments under default settings on long paths, beside hung peers, and across restarts.

use sablewire_admission::AdmissionConfig;
use sablewire_api::{HoldAction, InvoiceRequest, PaymentOptions, PaymentStatus, PaymentView};
use sablewire_proto::{Msat, Preimage};
use sablewire_scenario::{
    FaultAction::{Kill, Pause},
    NodeIndex,
};
use sablewire_sim::{LEDGER, World};

use crate::support::*;

const SMALL_AMOUNT: Msat = Msat(100_000);

/// Starts a network with ticks of 1 s and the default admission policy.
pub fn start_default_network(channel_ends: &[[NodeIndex; 2]]) -> World {
    start_network_with_deadlines(channel_ends, true)
}

/// As [`start_default_network`]. Unless `has_deadlines`, no attempt has a claim deadline.
pub fn start_network_with_deadlines(channel_ends: &[[NodeIndex; 2]], has_deadlines: bool) -> World {
    start_network(channel_ends, |config| {
        (config.ledger.tick_ms, config.switch.admission) = (1000, AdmissionConfig::default());
        if !has_deadlines {
            config.switch.claim_deadline_ms = NO_DEADLINE_MS;
        }
    })
}

/// Replaces the connection of `nodes` with one that has these conditions.
pub fn replace_link(world: &mut World, nodes: [NodeIndex; 2], round_trip_ms: u64, kbit_per_second: Option<u64>) {
    world.set_link_conditions(nodes, round_trip_ms, kbit_per_second);
    world.partition_hosts(nodes[0], nodes[1], 0);
    world.run_for(1000 + 2 * round_trip_ms);
}

/// Starts a payment on a route that the sender chooses.
pub fn start_payment(world: &mut World, [sender, receiver]: [NodeIndex; 2]) {
    let invoice = create_invoice(world, receiver, InvoiceRequest { amount_msat: SMALL_AMOUNT, ..Default::default() });
    pay_with_retries(world, sender, &invoice).unwrap();
}

/// As [`start_payment`]. Returns false if the sender's queue is full.
pub fn offer_payment(world: &mut World, [sender, receiver]: [NodeIndex; 2]) -> bool {
    let invoice = create_invoice(world, receiver, InvoiceRequest { amount_msat: SMALL_AMOUNT, ..Default::default() });
    let result = pay_with_retries(world, sender, &invoice);
    result.map_err(|error| assert_eq!(error.to_string(), sablewire_api::SEND_QUEUE_FULL)).is_ok()
}

/// Waits until `payment_count` payments have a result, and returns those that have not settled.
pub fn collect_failures(world: &mut World, payment_count: usize) -> Vec<PaymentView> {
    assert!(world.run_until(900_000, |world| world.resolved_payments.len() >= payment_count));
    let views = world.resolved_payments.iter().map(|(_, _, view)| view.clone());
    views.filter(|view| view.status != PaymentStatus::Settled).collect()
}

#[track_caller]
pub fn assert_all_settle(world: &mut World, payment_count: usize) {
    let failures = collect_failures(world, payment_count);
    assert!(
        failures.is_empty(),
        "{} of {payment_count} failed, first {:?}",
        failures.len(),
        failures[0].failure_reason
    );
}

#[test]
fn long_path_causes_no_overload_refusal() {
    for is_new_connection in [true, false] {
        let mut world = start_default_network(&[[A, B], [B, C], [A, D]]);
        if is_new_connection {
            replace_link(&mut world, [B, C], 600, None);
        } else {
            world.set_link_conditions([B, C], 600, None);
        }
        for index in 0..300 {
            if index % 5 == 0 {
                start_payment(&mut world, [A, D]);
            }
            start_payment(&mut world, [A, C]);
            world.run_for(100);
        }
        assert_all_settle(&mut world, 360);
        assert_promises(&mut world);
    }
}

#[test]
fn slow_swaps_cause_no_overload_refusal() {
    let mut world = start_default_network(&[[A, B], [B, C], [A, D]]);
    for index in 0..150 {
        if index % 5 == 0 {
            start_payment(&mut world, [A, D]);
        }
        let preimage = Preimage([index; 32]);
        let payment_hash = preimage.compute_hash();
        let request = InvoiceRequest { payment_hash: Some(payment_hash), ..build_request(HoldAction::Wait, 0) };
        let invoice = create_invoice(&mut world, C, request);
        pay_with_retries(&mut world, A, &invoice).unwrap();
        world.schedule_action(2000, move |world| {
            world.execute_command(C, |switch| switch.settle_invoice(&payment_hash, Some(preimage)));
        });
        world.run_for(100);
    }
    assert_all_settle(&mut world, 180);
    assert_promises(&mut world);
}

/// The link of B and C carries 7 payments a second, and is offered 20.
#[test]
fn standing_queue_limits_only_the_payments_that_cross_it() {
    let mut world = start_default_network(&[[A, B], [B, C], [B, D]]);
    replace_link(&mut world, [B, C], 0, Some(64));
    let mut refusal_count = 0;
    for index in 0..600 {
        if index % 20 == 0 {
            start_payment(&mut world, [A, D]);
        }
        refusal_count += usize::from(!offer_payment(&mut world, [A, C]));
        world.run_for(50);
    }
    let failures = collect_failures(&mut world, 630 - refusal_count);
    assert!(refusal_count + failures.len() > 100, "only {} payments were refused", refusal_count + failures.len());
    for view in failures {
        let expected = (Some(world.plan.node_ids[C as usize]), Some("node_overloaded"), 0);
        assert_eq!((view.receiver, view.failure_reason.as_deref(), view.attempt_count), expected);
    }
}

#[test]
fn queues_at_every_channel_of_one_forwarder_do_not_limit_another_peer() {
    let mut world = start_default_network(&[[A, B], [B, C], [B, D], [B, E], [A, 5]]);
    [C, D, E].into_iter().for_each(|receiver| replace_link(&mut world, [B, receiver], 0, Some(16)));
    let mut refusal_count = 0;
    for index in 0..200 {
        if index % 10 == 0 {
            start_payment(&mut world, [A, 5]);
        } else {
            refusal_count += usize::from(!offer_payment(&mut world, [A, C + index % 3]));
        }
        world.run_for(100);
    }
    let (failures, fast_peer) = (collect_failures(&mut world, 200 - refusal_count), world.plan.node_ids[5]);
    assert!(!failures.is_empty() && failures.iter().all(|view| view.receiver != Some(fast_peer)));
}

/// Most of the sender's payments are fast, so its window stays open.
#[test]
fn queue_of_a_slow_link_stays_shorter_than_the_registration_timeout() {
    let mut world = start_default_network(&[[A, B], [B, C], [A, D]]);
    replace_link(&mut world, [A, B], 0, Some(16));
    let mut refusal_count = 0;
    for index in 0..1200 {
        if index % 5 == 0 {
            refusal_count += usize::from(!offer_payment(&mut world, [A, C]));
        } else {
            start_payment(&mut world, [A, D]);
        }
        world.run_for(50);
    }
    let failures = collect_failures(&mut world, 1200 - refusal_count);
    let (failure_count, slow_receiver) = (refusal_count + failures.len(), Some(world.plan.node_ids[C as usize]));
    assert!(failure_count < 160, "the link carries 100 payments, and {failure_count} of 240 failed");
    assert!(failures.iter().all(|view| view.receiver == slow_receiver && view.attempt_count == 0));
    let latencies_ms =
        world.resolved_payments.iter().map(|(_, _, view)| view.resolved_at_ms.unwrap().ms_since(view.created_at_ms));
    let max_latency_ms = latencies_ms.max().unwrap();
    assert!((4000..20_000).contains(&max_latency_ms), "max_latency_ms {max_latency_ms}");
}

#[test]
fn sender_routes_around_a_queue() {
    let mut world = start_network_with_two_routes();
    replace_link(&mut world, [B, C], 0, Some(64));
    for _ in 0..400 {
        start_payment(&mut world, [A, D]);
        world.run_for(50);
    }
    assert_all_settle(&mut world, 400);
}

#[test]
fn payment_directly_after_a_start_waits_for_the_ledger_and_the_peer() {
    for (has_route, ledger_outage_ms) in combine_cases([false, true], [0, 3000]) {
        let mut world = start_default_network(&[[A, B], [B, C]]);
        replace_link(&mut world, [A, B], 20, None);
        let invoice = create_invoice(&mut world, C, build_request(HoldAction::Settle, 0));
        world.partition_hosts(A, LEDGER, ledger_outage_ms);
        world.inject_fault(A, Kill, 0);
        wait_until(&mut world, |world| world.find_switch(A).is_some());
        let options = if has_route { build_options(&world, &[A, B, C], None) } else { PaymentOptions::default() };
        world.execute_command(A, |switch| switch.send_payment(invoice, options).unwrap());
        assert_all_settle(&mut world, 1);
        assert_promises(&mut world);
    }
}

#[test]
fn payment_waits_only_briefly_for_a_peer_that_stays_down() {
    let mut world = start_default_network(&[[A, B], [B, C]]);
    world.inject_fault(B, Kill, 60_000);
    world.run_for(10);
    for (payment_count, timeout_ms) in [(1, 5100), (2, 10)] {
        start_payment(&mut world, [A, C]);
        world.run_for(timeout_ms);
        assert_eq!(count_results(&world, PaymentStatus::Failed), payment_count);
    }
}

#[test]
fn planned_restart_of_the_only_forwarder_fails_no_payment() {
    let mut world = start_default_network(&[[A, B], [B, C]]);
    world.schedule_action(1000, |world| _ = world.execute_command(B, |switch| switch.set_draining(true)));
    world.schedule_action(3000, |world| world.inject_fault(B, Kill, 1000));
    for _ in 0..100 {
        start_payment(&mut world, [A, C]);
        world.run_for(50);
    }
    assert_all_settle(&mut world, 100);
    assert_promises(&mut world);
}

/// The shorter route from A to D crosses B and C, and the longer one avoids C.
fn start_network_with_two_routes() -> World {
    start_default_network(&[[A, B], [B, C], [C, D], [B, E], [E, 5], [5, D]])
}

#[test]
fn idle_peer_that_hangs_is_avoided_until_it_answers() {
    let mut world = start_network_with_two_routes();
    world.inject_fault(C, Pause, 600_000);
    for (payment_count, delay_ms, expected_hop_count) in [(1, 60_000, 4), (2, 540_000, 3)] {
        world.run_for(delay_ms);
        start_payment(&mut world, [A, D]);
        world.run_for(100);
        assert_eq!(count_results(&world, PaymentStatus::Settled), payment_count);
        assert_eq!(world.resolved_payments.last().unwrap().2.hop_count, expected_hop_count);
    }
    assert_promises(&mut world);
}

#[test]
fn attempt_that_arrives_nearly_expired_is_retried() {
    for claim_deadline_ms in [4000, NO_DEADLINE_MS] {
        let mut world = start_network(&[[A, B], [B, C]], |config| config.switch.claim_deadline_ms = claim_deadline_ms);
        let invoice = create_invoice(&mut world, C, build_request(HoldAction::Settle, 0));
        let payloads = capture_messages(&mut world, |envelope| (envelope.source, envelope.target) == (B, C));
        pay_with_retries(&mut world, A, &invoice).unwrap();
        world.run_for(20);
        let deadline = get_lock(&world, B, BC).deadline();
        wait_for_tick(&mut world, sablewire_proto::Tick(deadline.0 - 1));
        world.set_interceptor(|_, _| true);
        payloads.take().into_iter().for_each(|payload| world.inject_payload(B, C, payload));
        assert_promises(&mut world);
        let (_, _, view) = &world.resolved_payments[0];
        assert_eq!((view.status, view.attempt_count), (PaymentStatus::Settled, 2));
    }
}

#[test]
fn attempt_that_expires_at_a_hung_forwarder_is_retried() {
    let mut world = start_network_with_two_routes();
    world.inject_fault(C, Pause, 400_000);
    start_payment(&mut world, [A, D]);
    start_payment(&mut world, [B, D]);
    assert_all_settle(&mut world, 2);
    assert_promises(&mut world);
}

#[test]
fn plain_lock_that_expires_at_a_hung_forwarder_is_retried_within_its_expiry() {
    let bound = Some(sablewire_proto::Tick(150));
    for (expiry_tick, max_expiry_tick, expected) in
        [(None, None, (None, 2)), (bound, None, (Some("expired"), 1)), (None, bound, (Some("expired"), 1))]
    {
        let mut world = start_network(&[[A, B], [B, D], [A, C], [C, E], [E, D]], |_| {});
        let invoice = create_swap_invoice(&mut world, D, HoldAction::Wait);
        let options = PaymentOptions { expiry_tick, max_expiry_tick, ..Default::default() };
        world.execute_command(A, |switch| switch.send_payment(invoice.clone(), options).unwrap());
        wait_until(&mut world, |world| get_totals(world, A).outgoing_add_count == 2);
        world.inject_fault(B, Pause, 40_000);
        if world
            .run_until(30_000, |world| get_invoice_status(world, D, &invoice) == sablewire_api::InvoiceStatus::Accepted)
        {
            settle_swap_invoice(&mut world, D);
        }
        assert_promises(&mut world);
        let view = world.find_switch(A).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap();
        assert_eq!((view.failure_reason.as_deref(), view.attempt_count), expected);
    }
}

#[test]
fn attempt_that_expires_on_the_last_hop_is_retried_unless_the_receiver_held_it() {
    for (sender, is_stalled) in combine_cases([A, B], [true, false]) {
        let mut world = start_network(&[[A, B], [B, D], [A, C], [C, E], [E, D]], |_| {});
        if is_stalled {
            drop_messages(&mut world, B, D);
        }
        let action = if is_stalled { HoldAction::Settle } else { HoldAction::Wait };
        let invoice = create_invoice(&mut world, D, build_request(action, 0));
        pay_with_retries(&mut world, sender, &invoice).unwrap();
        wait_until(&mut world, |world| !world.resolved_payments.is_empty());
        let (_, _, view) = &world.resolved_payments[0];
        let expected = if is_stalled { (None, 2) } else { (Some("expired"), 1) };
        assert_eq!((view.failure_reason.as_deref(), view.attempt_count), expected);
    }
}

#[test]
fn heartbeats_do_not_shorten_the_retry_interval_for_a_draining_node() {
    let mut world = start_default_network(&[[A, B], [B, C]]);
    world.execute_command(B, |switch| switch.set_draining(true));
    start_payment(&mut world, [A, C]);
    for _ in 0..25 {
        world.execute_command(A, |switch| switch.request_heartbeat());
        world.run_for(100);
    }
    world.execute_command(B, |switch| switch.set_draining(false));
    assert_all_settle(&mut world, 1);
    assert_eq!(world.resolved_payments[0].2.attempt_count, 5);
}

/// The payment waits for its sender's session, and its first attempt then takes longer than the limit on that wait.
#[test]
fn earlier_wait_does_not_prevent_the_retry_of_a_draining_node() {
    let mut world = start_default_network(&[[A, B], [B, C]]);
    world.execute_command(C, |switch| switch.set_draining(true));
    world.partition_hosts(A, B, 500);
    world.run_for(100);
    start_payment(&mut world, [A, C]);
    world.inject_fault(C, Pause, 12_000);
    world.run_for(13_000);
    world.execute_command(C, |switch| switch.set_draining(false));
    assert_all_settle(&mut world, 1);
}

#[test]
fn waits_for_a_draining_node_add_up_to_ten_seconds() {
    let mut world = start_default_network(&[[A, B], [B, C]]);
    world.execute_command(B, |switch| switch.set_draining(true));
    let invoice = create_invoice(&mut world, C, InvoiceRequest { amount_msat: SMALL_AMOUNT, ..Default::default() });
    let options = sablewire_api::PaymentOptions { max_attempt_count: Some(64), ..Default::default() };
    world.execute_command(A, |switch| switch.send_payment(invoice.clone(), options).unwrap());
    world.run_for(9500);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Pending);
    world.run_for(800);
    assert_result(&world, A, invoice.payment_hash, PaymentStatus::Failed, "node_unavailable");
}
