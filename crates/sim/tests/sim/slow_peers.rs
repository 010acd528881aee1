//! Payments avoid a forwarder that is stalled or slow, unless they need it.

use sablewire_api::{ForwardError, PaymentStatus};
use sablewire_scenario::{
    FaultAction::{self, Isolate, Kill, Pause},
    NodeIndex,
};
use sablewire_sim::World;

use crate::{payment_flow::*, support::*};

const F: NodeIndex = 5;
const G: NodeIndex = 6;
/// The route from A to D through B and C, and a longer one through B, E and F. G is another peer of B.
const CHANNELS: [[NodeIndex; 2]; 7] = [[A, B], [B, C], [C, D], [B, E], [E, F], [F, D], [B, G]];
const PAYMENT_INTERVAL_MS: u64 = 50;

/// What became of one payment.
struct Outcome {
    start_ms: u64,
    latency_ms: u64,
    attempt_count: u32,
    hop_count: u32,
}

/// Starts `count` faults of `node`, of which the first begins after 1 s.
fn schedule_faults(world: &mut World, node: NodeIndex, action: FaultAction, [duration_ms, period_ms, count]: [u64; 3]) {
    for index in 0..count {
        world.schedule_action(1000 + index * period_ms, move |world| world.inject_fault(node, action, duration_ms));
    }
}

/// Pays steadily for `duration_ms`, and checks that every payment settles.
fn run_payments(world: &mut World, nodes: [NodeIndex; 2], duration_ms: u64) -> Vec<Outcome> {
    let (start_ms, payment_count) = (world.now_ms(), duration_ms / PAYMENT_INTERVAL_MS);
    for _ in 0..payment_count {
        start_payment(world, nodes);
        world.run_for(PAYMENT_INTERVAL_MS);
    }
    assert_all_settle(world, payment_count as usize);
    let outcomes = world.resolved_payments.iter().map(|(resolved_ms, _, view)| {
        let latency_ms = view.resolved_at_ms.unwrap().ms_since(view.created_at_ms);
        let (attempt_count, hop_count) = (view.attempt_count, view.hop_count);
        Outcome { start_ms: (resolved_ms - latency_ms).saturating_sub(start_ms), latency_ms, attempt_count, hop_count }
    });
    let outcomes = outcomes.collect();
    assert_promises(world);
    outcomes
}

fn find_last_start_ms(outcomes: &[Outcome], is_match: impl Fn(&Outcome) -> bool) -> u64 {
    outcomes.iter().filter(|outcome| is_match(outcome)).map(|outcome| outcome.start_ms).max().unwrap_or(0)
}

#[test]
fn silent_forwarder_gets_no_payments_after_a_few_round_trips() {
    for (round_trip_ms, expected_ms) in [(0, 250), (80, 900)] {
        // C is a later hop for A, and the first one for B.
        for sender in [A, B] {
            let mut world = start_default_network(&CHANNELS);
            CHANNELS.iter().for_each(|nodes| replace_link(&mut world, *nodes, round_trip_ms, None));
            schedule_faults(&mut world, C, Pause, [20_000, 0, 1]);
            let outcomes = run_payments(&mut world, [sender, D], 36_000);
            let last_delayed_ms = find_last_start_ms(&outcomes, |outcome| outcome.latency_ms > 2000);
            assert!((1000..=1000 + expected_ms).contains(&last_delayed_ms), "last_delayed_ms {last_delayed_ms}");
            // The pause ends at 21 s, and a sender remembers a failure for 10 s.
            let direct_hop_count = if sender == A { 3 } else { 2 };
            let last_detour_ms = find_last_start_ms(&outcomes, |outcome| outcome.hop_count > direct_hop_count);
            assert!((20_000..31_000).contains(&last_detour_ms), "last_detour_ms {last_detour_ms}");
        }
    }
}

#[test]
fn forwarder_that_stalls_repeatedly_stays_avoided_until_it_recovers() {
    for (action, faults, learning_ms) in [
        (Pause, [3000, 10_000, 5], 12_000),
        (Pause, [200, 300, 145], 15_000),
        (Isolate, [2000, 6000, 8], 8000),
        (Kill, [2000, 6000, 8], 8000),
    ] {
        let mut world = start_default_network(&CHANNELS);
        schedule_faults(&mut world, C, action, faults);
        let outcomes = run_payments(&mut world, [A, D], 85_000);
        let case_name = format!("{action:?} {faults:?}");
        let last_delayed_ms = find_last_start_ms(&outcomes, |outcome| outcome.latency_ms > 50);
        assert!(last_delayed_ms <= learning_ms, "{case_name}: last_delayed_ms {last_delayed_ms}");
        let mut avoiding_outcomes = outcomes.iter().filter(|outcome| (15_000..45_000).contains(&outcome.start_ms));
        assert!(avoiding_outcomes.all(|outcome| outcome.hop_count == 4), "{case_name}");
        assert_eq!(outcomes.last().unwrap().hop_count, 3, "{case_name}");
    }
}

#[test]
fn slow_node_that_cannot_be_avoided_fails_no_payment() {
    for (receiver, expected_attempt_count) in [(D, 2), (C, 1)] {
        let mut world = start_default_network(&[[A, B], [B, C], [C, D], [B, G]]);
        let invoices: Vec<_> = (0..200)
            .map(|_| create_invoice(&mut world, receiver, build_request(sablewire_api::HoldAction::Settle, 0)))
            .collect();
        schedule_faults(&mut world, C, Pause, [600, 900, 20]);
        for invoice in &invoices {
            pay_with_retries(&mut world, A, invoice).unwrap();
            world.run_for(100);
        }
        assert_all_settle(&mut world, invoices.len());
        let attempt_counts = world.resolved_payments.iter().map(|(_, _, view)| view.attempt_count);
        assert_eq!(attempt_counts.max(), Some(expected_attempt_count), "receiver {receiver}");
        let payment_hash = send_payment(&mut world, &[A, B, C, D], sablewire_api::HoldAction::Settle, 0);
        assert_promises(&mut world);
        assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Settled, "a given route is not refused");
    }
}

#[test]
fn delay_of_all_links_makes_no_peer_slow() {
    let mut world = start_default_network(&CHANNELS);
    world.schedule_action(1000, |world| CHANNELS.iter().for_each(|nodes| world.set_link_conditions(*nodes, 80, None)));
    let outcomes = run_payments(&mut world, [A, D], 30_000);
    let last_retry_ms = find_last_start_ms(&outcomes, |outcome| outcome.attempt_count > 1);
    assert!(last_retry_ms < 5000, "last_retry_ms {last_retry_ms}");
    assert!(world.refusals.iter().all(|(_, error)| *error == ForwardError::PeerSlow));
}
