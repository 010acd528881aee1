//! Bursts and overloads. Computation takes no virtual time, so a slow link or a given `Load` stands for a busy node.

use sablewire_api::{HoldAction, InvoiceRequest, PaymentOptions, PaymentStatus, PaymentView};
use sablewire_proto::{Msat, wire::PeerMessage};
use sablewire_scenario::{FaultAction, NodeIndex};
use sablewire_sim::{Payload, World};
use sablewire_switch::Load;

use crate::{payment_flow::*, support::*};

const FULL_LOAD: Load = Load { unendorsed_share: 1.0, endorsed_share: 1.0 };
/// A link of 512 kbit/s carries about this many payments a second.
const CAPACITY: u64 = 55;

/// A pays C over B, whose link to C is the bottleneck.
fn start_bottleneck_network() -> World {
    let mut world = start_default_network(&[[A, B], [B, C], [B, D]]);
    replace_link(&mut world, [B, C], 0, Some(512));
    world
}

/// Offers `rate` payments a second from A to C, and returns how many were accepted.
fn offer_load(world: &mut World, rate: u64, duration_ms: u64) -> usize {
    let mut accepted_count = 0;
    for step in 0..duration_ms / 20 {
        for _ in step * rate / 50..(step + 1) * rate / 50 {
            accepted_count += usize::from(offer_payment(world, [A, C]));
        }
        world.run_for(20);
    }
    accepted_count
}

fn send_payment(world: &mut World, [sender, receiver]: [NodeIndex; 2], options: PaymentOptions) -> Option<u64> {
    let invoice = create_invoice(world, receiver, InvoiceRequest { amount_msat: Msat(100_000), ..Default::default() });
    let result = world.execute_command(sender, |switch| switch.send_payment(invoice, options));
    result.expect("the sender runs").ok().map(|view| view.index)
}

/// Makes the nodes that `is_cheater` selects report a long queue.
fn report_false_queues(world: &mut World, is_cheater: fn(NodeIndex) -> bool) {
    world.set_interceptor(move |_, envelope| {
        if let Payload::Peer(PeerMessage::Fulfill { timing: Some(timing), .. }) = &mut envelope.payload
            && is_cheater(envelope.source)
        {
            timing.queue.delay_ms = 5000;
        }
        true
    });
}

fn list_results(world: &World) -> impl Iterator<Item = &PaymentView> {
    world.resolved_payments.iter().map(|(_, _, view)| view)
}

fn measure_latency_ms(view: &PaymentView) -> u64 {
    view.resolved_at_ms.unwrap().ms_since(view.created_at_ms)
}

#[test]
fn burst_or_slight_overload_fails_no_payment() {
    for (rate, duration_ms) in [(5 * CAPACITY, 1000), (CAPACITY * 6 / 5, 15_000)] {
        let mut world = start_bottleneck_network();
        let payment_count = offer_load(&mut world, CAPACITY / 2, 2000) + offer_load(&mut world, rate, duration_ms);
        assert_eq!(payment_count as u64, CAPACITY / 2 * 2 + rate * duration_ms / 1000);
        assert_all_settle(&mut world, payment_count);
        assert!(list_results(&world).map(measure_latency_ms).max() > Some(2000), "rate {rate} is no overload");
        assert!(list_results(&world).all(|view| view.attempt_count == 1));
    }
}

#[test]
fn burst_that_takes_longer_than_the_wait_limit_settles() {
    let mut world = start_bottleneck_network();
    let payment_count = 20 * CAPACITY as usize;
    (0..payment_count).for_each(|_| start_payment(&mut world, [A, C]));
    assert_all_settle(&mut world, payment_count);
    assert!(list_results(&world).map(measure_latency_ms).max() > Some(15_000));
    assert_promises(&mut world);
}

#[test]
fn burst_beyond_the_slots_of_its_only_route_settles() {
    let mut world = start_default_network(&[[A, B], [B, C]]);
    replace_link(&mut world, [B, C], 40, None);
    (0..2000).for_each(|_| start_payment(&mut world, [A, C]));
    assert_all_settle(&mut world, 2000);
    assert_promises(&mut world);
}

#[test]
fn burst_waits_in_order_for_the_slots_that_it_has_filled() {
    for onion_job_delay_us in [None, Some(1000)] {
        let mut world = start_network(&[[A, B], [B, C]], |config| config.onion_job_delay_us = onion_job_delay_us);
        replace_link(&mut world, [B, C], 40, None);
        (0..2000).for_each(|_| start_payment(&mut world, [A, C]));
        assert_all_settle(&mut world, 2000);
        assert_eq!(get_totals(&world, A).outgoing_add_count, 2000, "an attempt was refused");
        let is_in_order = |(view, position): (&PaymentView, u64)| view.index.abs_diff(position) < 483;
        assert!(list_results(&world).zip(0..).all(is_in_order), "onion_job_delay_us {onion_job_delay_us:?}");
    }
}

#[test]
fn burst_that_fills_the_queue_loses_no_accepted_payment() {
    let mut world = start_bottleneck_network();
    let mut payment_count = offer_load(&mut world, 2 * CAPACITY, 400);
    payment_count += offer_load(&mut world, 20 * CAPACITY, 1000);
    assert!(payment_count < 20 * CAPACITY as usize, "no request was refused");
    assert_all_settle(&mut world, payment_count);
}

#[test]
fn queued_payments_outlast_a_pause_of_their_only_first_hop() {
    let mut world = start_default_network(&[[A, B], [B, C]]);
    world.inject_fault(B, FaultAction::Pause, 8000);
    (0..300).for_each(|_| start_payment(&mut world, [A, C]));
    assert_all_settle(&mut world, 300);
    assert_promises(&mut world);
}

/// C fills the queue of the slow receivers, by holding its payments and reporting a long queue.
#[test]
fn false_reports_do_not_delay_a_receiver_that_was_slow_earlier() {
    let mut world = start_default_network(&[[A, B], [B, C], [A, D], [D, E]]);
    start_payment(&mut world, [A, E]);
    world.run_for(1000);
    world.inject_fault(D, FaultAction::Pause, 500);
    start_payment(&mut world, [A, E]);
    assert_all_settle(&mut world, 2);
    report_false_queues(&mut world, |node| node == C);
    let mut accepted_hashes = Vec::new();
    for step in 0..400 {
        let invoice = create_invoice(&mut world, C, build_request(HoldAction::Wait, 0));
        accepted_hashes.extend(pay_with_retries(&mut world, A, &invoice).map(|view| view.payment_hash));
        for payment_hash in accepted_hashes.iter().filter(|_| step % 50 == 0) {
            world.execute_command(C, |switch| _ = switch.settle_invoice(payment_hash, None));
        }
        world.run_for(50);
    }
    assert!(count_results(&world, PaymentStatus::Failed) > 0 || accepted_hashes.len() < 400, "C causes no overflow");
    let index = send_payment(&mut world, [A, E], PaymentOptions::default()).expect("the request is accepted");
    world.run_for(20);
    assert!(list_results(&world).any(|view| view.index == index && view.status == PaymentStatus::Settled));
}

/// A pays its peer C, and equally often one of 64 receivers behind B and D, which settle their payments every 2.8 s.
#[test]
fn false_reports_of_many_receivers_fail_no_payment_to_another() {
    let count_failures = |is_cheater| {
        let receivers = E..E + 64;
        let last_hops = receivers.clone().map(|receiver| [[B, D][receiver as usize % 2], receiver]);
        let mut world =
            start_default_network(&[[A, B], [A, C], [A, D]].into_iter().chain(last_hops).collect::<Vec<_>>());
        report_false_queues(&mut world, is_cheater);
        let mut held_payments = Vec::new();
        for (step, receiver) in receivers.cycle().take(200).enumerate() {
            offer_payment(&mut world, [A, C]);
            let invoice = create_invoice(&mut world, receiver, build_request(HoldAction::Wait, 0));
            held_payments.extend(pay_with_retries(&mut world, A, &invoice).map(|view| (receiver, view.payment_hash)));
            for (receiver, payment_hash) in held_payments.iter().filter(|_| step % 14 == 0) {
                world.execute_command(*receiver, |switch| _ = switch.settle_invoice(payment_hash, None));
            }
            world.run_for(200);
        }
        let peer = Some(world.plan.node_ids[C as usize]);
        list_results(&world).filter(|view| view.receiver == peer && view.status == PaymentStatus::Failed).count()
    };
    assert_eq!(count_failures(|_| false), 0);
    assert_eq!(count_failures(|node| node >= E), 0, "payments to C have failed");
}

#[test]
fn sustained_overload_keeps_the_goodput_and_ends_at_once() {
    let mut world = start_bottleneck_network();
    let mut payment_count = offer_load(&mut world, 5 * CAPACITY, 10_000);
    let settled_count = count_results(&world, PaymentStatus::Settled) as u64;
    assert!(settled_count >= 9 * CAPACITY, "only {settled_count} payments have settled in 10 s");
    payment_count += offer_load(&mut world, CAPACITY / 2, 2000);
    let first_index = payment_count as u64;
    assert_eq!(offer_load(&mut world, CAPACITY / 2, 2000) as u64, CAPACITY / 2 * 2);
    for view in collect_failures(&mut world, payment_count + CAPACITY as usize / 2 * 2) {
        assert_eq!((view.failure_reason.as_deref(), view.attempt_count), (Some("node_overloaded"), 0));
    }
    for view in list_results(&world).filter(|view| view.index >= first_index) {
        assert!(view.status == PaymentStatus::Settled && measure_latency_ms(view) < 500, "{view:?}");
    }
    assert_promises(&mut world);
}

#[test]
fn overload_sheds_unendorsed_payments_first_and_spares_other_receivers() {
    let (mut world, mut payment_count) = (start_bottleneck_network(), 0);
    payment_count += offer_load(&mut world, 2 * CAPACITY, 2000);
    let mut probes = Vec::new();
    for _ in 0..10 {
        let options = PaymentOptions { endorsed: Some(false), timeout_seconds: Some(1), ..Default::default() };
        probes.push(
            [(C, options), (D, PaymentOptions::default())]
                .map(|(receiver, options)| send_payment(&mut world, [A, receiver], options)),
        );
        payment_count += offer_load(&mut world, 2 * CAPACITY, 500);
    }
    collect_failures(&mut world, payment_count + probes.iter().flatten().flatten().count());
    let find_result = |index| list_results(&world).find(|view| view.index == index).unwrap();
    assert!(probes[0][0].is_some(), "the queue is not full yet");
    for [unendorsed_index, other_index] in probes {
        if let Some(view) = unendorsed_index.map(find_result) {
            assert_eq!((view.status, view.attempt_count, measure_latency_ms(view)), (PaymentStatus::Failed, 0, 1000));
        }
        let view = find_result(other_index.unwrap());
        assert!(view.status == PaymentStatus::Settled && measure_latency_ms(view) < 100, "{view:?}");
    }
}

#[test]
fn waiting_payments_outlast_a_restart_of_their_sender() {
    let mut world = start_bottleneck_network();
    let payment_count = offer_load(&mut world, 4 * CAPACITY, 1000);
    // The last requests become durable.
    world.run_for(600);
    world.inject_fault(A, FaultAction::Kill, 500);
    assert_all_settle(&mut world, payment_count);
    assert_promises(&mut world);
}

#[test]
fn refusal_is_retried_on_another_route_at_once() {
    let mut world = start_default_network(&[[A, B], [B, D], [A, C], [C, E], [E, D]]);
    world.execute_command(B, |switch| switch.set_load(FULL_LOAD));
    start_payment(&mut world, [A, D]);
    assert_all_settle(&mut world, 1);
    let view = list_results(&world).next().unwrap();
    assert!((view.attempt_count, view.hop_count) == (2, 3) && measure_latency_ms(view) < 100, "{view:?}");
}

#[test]
fn refusals_on_the_only_route_are_retried_within_a_budget() {
    let mut world = start_default_network(&[[A, B], [B, C]]);
    world.execute_command(B, |switch| switch.set_load(FULL_LOAD));
    world.schedule_action(2000, |world| _ = world.execute_command(B, |switch| switch.set_load(Load::default())));
    assert_eq!(offer_load(&mut world, 100, 2000), 200);
    assert_all_settle(&mut world, 200);
    let retry_count: u32 = list_results(&world).map(|view| view.attempt_count - 1).sum();
    assert!((1..50).contains(&retry_count), "retry_count {retry_count}");
    assert_promises(&mut world);
}

#[test]
fn payment_fails_within_seconds_if_its_only_forwarder_stays_overloaded() {
    let mut world = start_default_network(&[[A, B], [B, C]]);
    world.execute_command(B, |switch| switch.set_load(FULL_LOAD));
    start_payment(&mut world, [A, C]);
    let view = collect_failures(&mut world, 1).remove(0);
    assert_eq!(view.failure_reason.as_deref(), Some("node_overloaded"));
    assert!(view.attempt_count > 4 && measure_latency_ms(&view) <= 10_100, "{view:?}");
}

/// A floods the link of B and C on a given route, which no window limits. D sends a few payments over the same link.
#[test]
fn credit_bounds_the_queue_of_a_slow_peer_and_keeps_the_share_of_a_light_sender() {
    let mut world = start_bottleneck_network();
    let (mut payment_count, mut light_hashes) = (0, Vec::new());
    for step in 0..750 {
        let flood_count = if step < 250 { step % 2 } else { 3 };
        for sender in std::iter::repeat_n(A, flood_count).chain((step % 10 == 0).then_some(D)) {
            let request = InvoiceRequest { amount_msat: Msat(100_000), ..Default::default() };
            let invoice = create_invoice(&mut world, C, request);
            light_hashes.extend((sender == D).then_some(invoice.payment_hash));
            let options = build_options(&world, &[sender, B, C], None);
            world.execute_command(sender, |switch| switch.send_payment(invoice, options).unwrap());
            payment_count += 1;
        }
        world.run_for(20);
    }
    let failures = collect_failures(&mut world, payment_count);
    let light_failure_count = failures.iter().filter(|view| light_hashes.contains(&view.payment_hash)).count();
    let max_latency_ms = list_results(&world).map(measure_latency_ms).max().unwrap();
    assert!(failures.iter().any(|view| view.failure_reason.as_deref() == Some("node_overloaded")));
    assert!(light_failure_count == 0 && max_latency_ms < 3500, "{light_failure_count} failed; {max_latency_ms} ms");
    assert_promises(&mut world);
}

/// A pays 200 receivers in turn, of which a third are behind D. A queue at B starts a congestion when D fails.
#[test]
fn unreachable_receivers_delay_no_payment_to_another() {
    for action in [FaultAction::Pause, FaultAction::Kill] {
        let receivers = E..E + 200;
        let last_hops = receivers.clone().map(|receiver| [[B, B, D][receiver as usize % 3], receiver]);
        let mut world = start_default_network(&[[A, B], [B, D]].into_iter().chain(last_hops).collect::<Vec<_>>());
        replace_link(&mut world, [A, B], 100, None);
        world.schedule_action(2000, move |world| {
            world.inject_fault(D, action, 60_000);
            report_false_queues(world, |node| node == B);
        });
        world.schedule_action(2300, |world| report_false_queues(world, |_| false));
        let mut reachable_indices = Vec::new();
        for (step, receiver) in receivers.cycle().take(800).enumerate() {
            let index = send_payment(&mut world, [A, receiver], PaymentOptions::default());
            reachable_indices.extend((step >= 400 && receiver % 3 != 2).then_some(index));
            world.run_for(12);
        }
        world.run_for(500);
        let is_prompt = |view: &&PaymentView| view.status == PaymentStatus::Settled && measure_latency_ms(view) < 400;
        let prompt_count =
            list_results(&world).filter(is_prompt).filter(|view| reachable_indices.contains(&Some(view.index))).count();
        assert_eq!(prompt_count, reachable_indices.len(), "{action:?}");
    }
}

#[test]
fn burst_on_very_slow_links_settles() {
    for (payment_count, round_trip_ms, kbit_per_second) in [(300, 300, 256), (300, 0, 96), (200, 100, 64)] {
        let mut world = start_default_network(&[[A, B], [B, C]]);
        for nodes in [[A, B], [B, C]] {
            replace_link(&mut world, nodes, round_trip_ms, Some(kbit_per_second));
        }
        (0..payment_count).for_each(|_| start_payment(&mut world, [A, C]));
        assert_all_settle(&mut world, payment_count);
        assert_promises(&mut world);
    }
}
