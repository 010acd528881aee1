//! Bursts and overloads. Computation takes no virtual time, so a slow link or a given `Load` stands for a busy node.

use sablewire_api::{InvoiceRequest, PaymentOptions, PaymentStatus, PaymentView};
use sablewire_proto::Msat;
use sablewire_scenario::NodeIndex;
use sablewire_sim::World;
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
    world.inject_fault(A, sablewire_scenario::FaultAction::Kill, 500);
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
