//! The retries after a missed claim deadline fit a payment's limits on attempts, fees and time.

use sablewire_api::{HoldAction::Settle, InvoiceRequest, PaymentOptions, PaymentStatus, PaymentView};
use sablewire_proto::{Msat, Scid, wire::PeerMessage};
use sablewire_scenario::{
    FaultAction::{Isolate, Kill, Pause},
    NodeIndex,
};
use sablewire_sim::{LEDGER, Payload};

use crate::{
    deadlines::{pay_with_timeout, wait_for_result},
    payment_flow::{assert_all_settle, replace_link, start_default_network, start_payment},
    support::*,
};

const LINE: [[NodeIndex; 2]; 3] = [[A, B], [B, C], [C, D]];
/// The success fees and the upfront fees of one attempt of [`AMOUNT`] on [`LINE`].
const LINE_FEE: Msat = Msat(2222);

/// Pays `amount_msat` from A to D. The forwarder C stops for `outage_ms` while the add is on its way to it.
fn pay_across_outage(
    ends: &[[NodeIndex; 2]],
    amount_msat: Msat,
    outage_ms: u64,
    options: PaymentOptions,
) -> PaymentView {
    let mut world = start_default_network(ends);
    let invoice = create_invoice(&mut world, D, InvoiceRequest { amount_msat, ..InvoiceRequest::default() });
    capture_messages(&mut world, |envelope| envelope.target == C);
    world.execute_command(A, |switch| switch.send_payment(invoice, options)).unwrap().unwrap();
    world.run_for(100);
    world.inject_fault(C, Kill, outage_ms);
    world.set_interceptor(|_, _| true);
    let view = wait_for_result(&mut world);
    assert_promises(&mut world);
    view
}

fn measure_latency_ms(view: &PaymentView) -> u64 {
    view.resolved_at_ms.unwrap().ms_since(view.created_at_ms)
}

#[test]
fn restart_of_a_hub_with_many_neighbors_fails_no_payment() {
    for neighbor_count in [4, 7, 8, 12] {
        let mut ends = vec![[A, B], [C, D]];
        ends.extend((E..E + neighbor_count).flat_map(|node| [[B, node], [node, C]]));
        let view = pay_across_outage(&ends, AMOUNT, 10_000, PaymentOptions::default());
        assert!(view.status == PaymentStatus::Settled && measure_latency_ms(&view) < 20_000, "{view:?}");
    }
}

#[test]
fn attempts_last_until_the_timeout() {
    for (max_attempt_count, timeout_seconds, outage_ms) in
        [(Some(2), None, 10_000), (Some(3), None, 60_000), (None, None, 110_000), (None, Some(600), 200_000)]
    {
        let options = PaymentOptions { max_attempt_count, timeout_seconds, ..PaymentOptions::default() };
        let view = pay_across_outage(&LINE, AMOUNT, outage_ms, options);
        assert_eq!(view.status, PaymentStatus::Settled, "{max_attempt_count:?} {timeout_seconds:?} {view:?}");
    }
}

#[test]
fn payment_that_cannot_afford_its_retries_survives_a_restart() {
    for spare_fee in [0, 30, 60].map(Msat) {
        let options = PaymentOptions { fee_limit_msat: Some(LINE_FEE + spare_fee), ..PaymentOptions::default() };
        let view = pay_across_outage(&LINE, AMOUNT, 15_000, options);
        assert_eq!((view.status, view.success_fee_msat + view.upfront_fee_msat), (PaymentStatus::Settled, LINE_FEE));
    }
}

#[test]
fn short_ticks_leave_one_retry_after_a_long_ledger_outage() {
    let mut world = start_network(&LINE, |config| {
        (config.ledger.tick_ms, config.ledger.dispute_window_ticks) = (25, 4000);
    });
    let invoice = create_invoice(&mut world, D, build_request(Settle, 3000));
    pay_with_retries(&mut world, A, &invoice).unwrap();
    world.run_for(300);
    world.inject_fault(LEDGER, Isolate, 15_000);
    assert_eq!(wait_for_result(&mut world).status, PaymentStatus::Settled);
    assert_promises(&mut world);
}

#[test]
fn reported_queue_does_not_lift_the_timeout_of_other_payments() {
    let mut world = start_default_network(&[[A, B], [B, C], [B, D]]);
    world.set_interceptor(|_, envelope| {
        if let (C, Payload::Peer(PeerMessage::Fulfill { timing: Some(timing), .. })) =
            (envelope.source, &mut envelope.payload)
        {
            timing.queue.delay_ms = u16::MAX;
        }
        true
    });
    start_payment(&mut world, [A, C]);
    assert_eq!(wait_for_result(&mut world).status, PaymentStatus::Settled);
    world.resolved_payments.clear();
    let invoice = create_invoice(&mut world, D, build_request(Settle, 0));
    world.inject_fault(D, Pause, 250_000);
    pay_with_timeout(&mut world, A, &invoice, Some(5));
    let view = wait_for_result(&mut world);
    assert!(view.status == PaymentStatus::Failed && measure_latency_ms(&view) < 5000 + 8000, "{view:?}");
}

#[test]
fn reported_queue_lengthens_other_deadlines_only_as_far_as_the_payment_has_waited() {
    for (delay_ms, expected_ticks) in [(0, 8), (4000, 18)] {
        let mut world = start_default_network(&[[A, B], [B, C], [B, D]]);
        world.set_interceptor(|_, envelope| {
            if let (B, Payload::Peer(PeerMessage::Fulfill { timing: Some(timing), .. })) =
                (envelope.source, &mut envelope.payload)
            {
                timing.queue.delay_ms = u16::MAX;
            }
            true
        });
        start_payment(&mut world, [A, C]);
        world.inject_fault(C, Pause, delay_ms);
        assert_eq!(wait_for_result(&mut world).status, PaymentStatus::Settled);
        start_payment(&mut world, [A, D]);
        world.inject_fault(D, Pause, 60_000);
        world.run_for(10);
        let ticks = get_lock(&world, B, Scid(3)).deadline().ticks_since(world.get_ledger_state().tick());
        assert!(ticks.abs_diff(expected_ticks) <= 1, "delay_ms {delay_ms}: {ticks} ticks");
    }
}

#[test]
fn payments_before_the_first_round_trip_of_a_long_route_need_no_registration() {
    let line: Vec<_> = (0..6).map(|node| [node, node + 1]).collect();
    let mut world =
        start_network(&line, |config| (config.ledger.tick_ms, config.ledger.dispute_window_ticks) = (25, 4000));
    line.iter().for_each(|nodes| replace_link(&mut world, *nodes, 500, None));
    reconnect_hosts(&mut world, A, B);
    world.run_for(10);
    for _ in 0..40 {
        start_payment(&mut world, [A, 6]);
        world.run_for(50);
    }
    assert_all_settle(&mut world, 40);
    assert_promises(&mut world);
    assert_eq!(world.get_ledger_state().registrations().len(), 0);
}

#[test]
fn slow_links_after_a_fast_first_hop_need_no_registration_once_a_payment_has_measured_them() {
    let line: Vec<_> = (0..6).map(|node| [node, node + 1]).collect();
    let mut world =
        start_network(&line, |config| (config.ledger.tick_ms, config.ledger.dispute_window_ticks) = (25, 4000));
    line[1..].iter().for_each(|nodes| replace_link(&mut world, *nodes, 500, None));
    for _ in 0..10 {
        start_payment(&mut world, [A, 6]);
        world.run_for(3000);
    }
    assert_all_settle(&mut world, 10);
    assert_promises(&mut world);
    assert!(world.get_ledger_state().registrations().len() <= 1);
}
