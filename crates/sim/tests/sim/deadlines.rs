//! Claim deadlines end an attempt within seconds, and fail no payment that its expiry would have let settle.

use sablewire_api::{CommandError, HoldAction, InvoiceRequest, PaymentOptions, PaymentStatus, PaymentView};
use sablewire_proto::{MAX_AMOUNT, Msat, Tick, invoice::Invoice};
use sablewire_scenario::{
    FaultAction::{Isolate, Kill, Pause},
    NodeIndex,
};
use sablewire_sim::{LEDGER, World};

use crate::{
    payment_flow::{collect_failures, replace_link, start_default_network, start_payment},
    support::*,
};

const LINE: [[NodeIndex; 2]; 4] = [[A, B], [B, C], [C, D], [D, E]];
/// Longer than [`LINE`].
const DETOUR: [[NodeIndex; 2]; 5] = [[A, 5], [5, 6], [6, 7], [7, 8], [8, E]];

fn start_delayed_network(channel_ends: &[[NodeIndex; 2]], round_trip_ms: u64) -> World {
    let mut world = start_default_network(channel_ends);
    channel_ends.iter().for_each(|nodes| replace_link(&mut world, *nodes, round_trip_ms, None));
    world
}

pub fn pay_with_timeout(world: &mut World, sender: NodeIndex, invoice: &Invoice, timeout_seconds: Option<u32>) {
    let options = PaymentOptions { timeout_seconds, fee_limit_msat: Some(MAX_AMOUNT), ..PaymentOptions::default() };
    world.execute_command(sender, |switch| switch.send_payment(invoice.clone(), options)).unwrap().unwrap();
}

/// Returns the first result of the run.
pub fn wait_for_result(world: &mut World) -> PaymentView {
    wait_until(world, |world| !world.resolved_payments.is_empty());
    world.resolved_payments[0].2.clone()
}

fn measure_latency_ms(view: &PaymentView) -> u64 {
    view.resolved_at_ms.unwrap().ms_since(view.created_at_ms)
}

/// Returns the ticks until the claim deadline of the HTLC that A sends for `request` with `options`.
fn measure_deadline(request: InvoiceRequest, options: impl FnOnce(&World) -> PaymentOptions) -> Option<u64> {
    let mut world = start_default_network(&[[A, B]]);
    let (invoice, options) = (create_invoice(&mut world, B, request), options(&world));
    drop_messages(&mut world, A, B);
    world.execute_command(A, |switch| switch.send_payment(invoice, options)).unwrap().unwrap();
    world.run_for(10);
    let deadline = get_lock(&world, A, AB).hash.claim_deadline()?;
    Some(deadline.to_tick().ticks_since(world.get_ledger_state().tick()))
}

#[test]
fn deadline_follows_the_invoice_and_the_request() {
    let prompt = || build_request(HoldAction::Settle, 0);
    let payment_hash = Some(SWAP_PREIMAGE.compute_hash());
    for (request, expected) in [
        (prompt(), Some(8)),
        (build_request(HoldAction::Settle, 30_000), Some(38)),
        (InvoiceRequest { amount_msat: Msat(399_999_999), ..prompt() }, Some(11)),
        (InvoiceRequest { min_claim_window_ms: Some(20_000), ..prompt() }, Some(28)),
        (InvoiceRequest { min_claim_window_ms: Some(u32::MAX), ..prompt() }, None),
        (build_request(HoldAction::Wait, 0), None),
        // That of the reservation.
        (InvoiceRequest { payment_hash, ..build_request(HoldAction::Wait, 30_000) }, Some(8)),
    ] {
        assert_eq!(measure_deadline(request.clone(), |_| PaymentOptions::default()), expected, "{request:?}");
    }
    for (expiry_tick, timeout_seconds, expected) in
        [(None, None, None), (None, Some(1), Some(8)), (Some(EXPIRY), Some(1), None)]
    {
        let build = |world: &World| PaymentOptions { timeout_seconds, ..build_options(world, &[A, B], expiry_tick) };
        assert_eq!(measure_deadline(prompt(), build), expected, "{expiry_tick:?} {timeout_seconds:?}");
    }
}

#[test]
fn payment_settles_within_ten_seconds_of_any_forwarders_failure() {
    for (action, forwarder) in combine_cases([Kill, Pause, Isolate], [B, C, D]) {
        let mut world = start_delayed_network(&[&LINE[..], &DETOUR].concat(), 80);
        // The fault finds a payment at each step of its add, its fulfill and its settle.
        for index in 0..30 {
            if index == 20 {
                world.inject_fault(forwarder, action, 60_000);
            }
            start_payment(&mut world, [A, E]);
            world.run_for(20);
        }
        assert_eq!(collect_failures(&mut world, 30), []);
        let views: Vec<_> = world.resolved_payments.iter().map(|(_, _, view)| view).collect();
        assert!(views.iter().all(|view| measure_latency_ms(view) < 10_000), "{views:?}");
        let list_attempt_counts =
            || views.iter().filter(|view| measure_latency_ms(view) > 2000).map(|view| view.attempt_count);
        assert_eq!((list_attempt_counts().min(), list_attempt_counts().max()), (Some(1), Some(2)));
        assert_promises(&mut world);
    }
}

#[test]
fn sender_blames_the_silent_forwarder_and_keeps_its_only_channel() {
    let mut world = start_delayed_network(&[[A, B], [B, C], [C, D], [D, E], [C, 5], [5, 6], [6, E]], 80);
    let invoice = create_invoice(&mut world, E, build_request(HoldAction::Settle, 0));
    drop_messages(&mut world, D, E);
    pay_with_timeout(&mut world, A, &invoice, None);
    world.run_for(1500);
    world.inject_fault(D, Pause, 60_000);
    let view = wait_for_result(&mut world);
    assert_eq!((view.status, view.attempt_count, view.hop_count), (PaymentStatus::Settled, 2, 5));
    assert!(measure_latency_ms(&view) < 9000, "{view:?}");
}

#[test]
fn restart_on_the_only_route_fails_no_accepted_payment() {
    for ((node, outage_ms), delay_ms) in combine_cases(combine_cases([B, C, D, E], [6000, 10_000, 45_000]), [170, 260])
    {
        let mut world = start_delayed_network(&LINE, 80);
        let invoice = create_invoice(&mut world, E, build_request(HoldAction::Settle, 300));
        pay_with_timeout(&mut world, A, &invoice, None);
        world.run_for(delay_ms);
        // Nobody registers, so the payment needs a retry.
        world.partition_hosts(E, LEDGER, 8000);
        world.inject_fault(node, Kill, outage_ms);
        assert_eq!(wait_for_result(&mut world).status, PaymentStatus::Settled);
        assert_promises(&mut world);
        assert_gain(&world, E, 1);
    }
}

#[test]
fn ledger_outage_fails_no_payment_and_causes_no_registration() {
    for action in [Kill, Pause, Isolate] {
        let mut world = start_delayed_network(&LINE, 80);
        for index in 0..250 {
            if index == 20 {
                world.inject_fault(LEDGER, action, 15_000);
            }
            start_payment(&mut world, [A, E]);
            world.run_for(100);
        }
        assert_eq!(collect_failures(&mut world, 250), [], "{action:?}");
        assert!(world.resolved_payments.iter().all(|(_, _, view)| measure_latency_ms(view) < 1000), "{action:?}");
        assert_promises(&mut world);
        assert_eq!(world.get_ledger_state().registrations().len(), 0, "{action:?}");
    }
}

#[test]
fn slow_links_need_no_registration() {
    for round_trip_ms in [250, 500, 1200] {
        let mut world = start_delayed_network(&[[A, B], [B, C], [C, D], [D, E], [E, 5], [5, 6]], round_trip_ms);
        for _ in 0..40 {
            start_payment(&mut world, [A, 6]);
            world.run_for(330);
        }
        assert_eq!(collect_failures(&mut world, 40), []);
        assert_promises(&mut world);
        assert_eq!(world.get_ledger_state().registrations().len(), 0, "round_trip_ms {round_trip_ms}");
    }
}

#[test]
fn silent_receiver_gives_a_failure_by_the_timeout_plus_one_deadline() {
    for (timeout_seconds, is_restarted) in combine_cases([1, 9, 30], [false, true]) {
        let mut world = start_delayed_network(&LINE, 80);
        let invoice = create_invoice(&mut world, E, build_request(HoldAction::Settle, 0));
        world.inject_fault(E, Pause, 100_000);
        pay_with_timeout(&mut world, A, &invoice, Some(timeout_seconds));
        world.run_for(500);
        if is_restarted {
            world.inject_fault(A, Kill, 0);
        }
        let view = wait_for_result(&mut world);
        let timeout_ms = u64::from(timeout_seconds) * 1000;
        assert_eq!(view.status, PaymentStatus::Failed);
        assert!((timeout_ms..timeout_ms + 8000).contains(&measure_latency_ms(&view)), "{view:?}");
        assert_promises(&mut world);
        assert_gain(&world, E, 0);
    }
}

#[test]
fn invalid_timeout_and_claim_window_are_refused() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, C, build_request(HoldAction::Settle, 0));
    for seconds in [0, 86_401] {
        let options = PaymentOptions { timeout_seconds: Some(seconds), ..PaymentOptions::default() };
        let result = world.execute_command(A, |switch| switch.send_payment(invoice.clone(), options)).unwrap();
        let message = format!("timeout_seconds {seconds} is outside 1 to 86400");
        assert_eq!(result, Err(CommandError::InvalidArgument(message)));
    }
    let request = InvoiceRequest { min_claim_window_ms: Some(5), ..build_request(HoldAction::Wait, 0) };
    let result = world.execute_command(C, |switch| switch.create_invoice(request)).unwrap();
    assert!(matches!(result, Err(CommandError::InvalidArgument(message)) if message.contains("min_claim_window_ms 5")));
}

/// The sender is down, and the receiver does not register.
#[test]
fn fulfill_within_the_margin_locks_no_funds() {
    let mut world = start_default_network(&[[A, B], [B, C]]);
    let invoice = create_invoice(&mut world, C, build_request(HoldAction::Settle, 0));
    let payloads = capture_messages(&mut world, |envelope| envelope.source == C);
    pay_with_timeout(&mut world, A, &invoice, None);
    world.run_for(100);
    world.inject_fault(A, Pause, 60_000);
    let deadline = get_lock(&world, B, BC).deadline();
    wait_for_tick(&mut world, Tick(deadline.0 - 1));
    capture_messages(&mut world, |envelope| (envelope.source, envelope.target) == (C, LEDGER));
    let messages = payloads.take().into_iter().filter(|payload| matches!(payload, sablewire_sim::Payload::Peer(_)));
    messages.for_each(|payload| world.inject_payload(C, B, payload));
    world.run_for(5000);
    assert_eq!(get_channel(&world, B, BC).outgoing.proof.htlcs, []);
}

#[test]
fn receiver_without_the_ledger_is_paid_without_a_deadline() {
    for (timeout_seconds, expected_latency_ms) in [(None, 0..1000), (Some(60), 20_000..40_000)] {
        let mut world = start_default_network(&[[A, B], [B, C]]);
        let invoice = create_invoice(&mut world, C, build_request(HoldAction::Settle, 0));
        world.partition_hosts(C, LEDGER, 21_000);
        world.run_for(100);
        pay_with_timeout(&mut world, A, &invoice, timeout_seconds);
        let view = wait_for_result(&mut world);
        assert!(view.status == PaymentStatus::Settled && view.attempt_count > 1, "{view:?}");
        assert!(expected_latency_ms.contains(&measure_latency_ms(&view)), "{view:?}");
        assert_promises(&mut world);
    }
}

#[test]
fn receiver_limits_one_peers_unpaid_htlcs_with_a_deadline() {
    let mut world = start_default_network(&[[A, B]]);
    // The first HTLCs are revealed at once, and stay unpaid for the round trip.
    crate::payment_flow::replace_link(&mut world, [A, B], 1000, None);
    let request = InvoiceRequest { amount_msat: Msat(DEPOSIT.0 / 5), ..build_request(HoldAction::Settle, 0) };
    for _ in 0..3 {
        let invoice = create_invoice(&mut world, B, request.clone());
        pay_with_timeout(&mut world, A, &invoice, None);
        world.run_for(150);
    }
    assert!(world.run_until(2000, |world| get_channel(world, A, AB).outgoing.proof.header.body.next_htlc_id.0 == 4));
    let retry = *get_channel(&world, A, AB).outgoing.proof.htlcs.last().unwrap();
    assert_eq!(retry.lock.hash.claim_deadline(), None);
    assert_eq!(collect_failures(&mut world, 3), []);
    let attempt_counts: Vec<_> = world.resolved_payments.iter().map(|(.., view)| view.attempt_count).collect();
    assert_eq!(attempt_counts, [1, 1, 2]);
    assert_promises(&mut world);
}

#[test]
fn senders_downtime_counts_towards_its_timeout() {
    let mut world = start_default_network(&[[A, B]]);
    let invoice = create_invoice(&mut world, B, build_request(HoldAction::Settle, 0));
    world.inject_fault(B, Pause, 15_000);
    pay_with_timeout(&mut world, A, &invoice, Some(20));
    world.run_for(500);
    world.inject_fault(A, Kill, 30_000);
    let view = wait_for_result(&mut world);
    assert_eq!((view.status, view.attempt_count), (PaymentStatus::Failed, 1));
    assert_promises(&mut world);
}
