//! Claim deadlines cost nothing to a payment that would settle without them.

use std::{cell::Cell, rc::Rc};

use sablewire_api::{HoldAction::Settle, InvoiceRequest, PaymentStatus};
use sablewire_proto::{Msat, wire::PeerMessage};
use sablewire_scenario::{FaultAction::Pause, NodeIndex};
use sablewire_sim::{LEDGER, Payload};

use crate::{
    deadlines::{pay_with_timeout, wait_for_result},
    payment_flow::{assert_all_settle, replace_link, start_default_network, start_payment},
    support::*,
};

#[test]
fn held_payment_fails_no_other_payment_of_its_peer() {
    let pay_beside_hold = |timeout_seconds| {
        let mut world = start_default_network(&[[A, B]]);
        let request = InvoiceRequest { amount_msat: Msat(DEPOSIT.0 / 2), ..build_request(Settle, 60_000) };
        let held_invoice = create_invoice(&mut world, B, request);
        pay_with_timeout(&mut world, A, &held_invoice, None);
        world.run_for(1000);
        let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
        pay_with_timeout(&mut world, A, &invoice, timeout_seconds);
        wait_for_result(&mut world).failure_reason
    };
    assert_eq!(pay_beside_hold(None), None);
    assert_eq!(pay_beside_hold(Some(20)), None);
}

#[test]
fn false_queue_does_not_prolong_a_payment_through_a_silent_forwarder() {
    let measure_latency_ms = |reported_delay_ms| {
        let mut world = start_default_network(&[[A, B], [B, C], [B, D], [D, E], [B, 5], [5, 6], [6, E]]);
        world.set_interceptor(move |_, envelope| {
            if let (C, Payload::Peer(PeerMessage::Fulfill { timing: Some(timing), .. })) =
                (envelope.source, &mut envelope.payload)
            {
                timing.queue.delay_ms = reported_delay_ms;
            }
            true
        });
        start_payment(&mut world, [A, C]);
        assert_all_settle(&mut world, 1);
        world.resolved_payments.clear();
        world.inject_fault(D, Pause, 400_000);
        start_payment(&mut world, [A, E]);
        let view = wait_for_result(&mut world);
        assert_eq!(view.status, PaymentStatus::Settled);
        view.resolved_at_ms.unwrap().ms_since(view.created_at_ms)
    };
    assert!(measure_latency_ms(0) <= 10_000);
    let latency_ms = measure_latency_ms(u16::MAX);
    assert!(latency_ms <= 20_000, "the payment took {latency_ms} ms");
}

#[test]
fn slow_links_after_a_fast_first_hop_need_no_registration() {
    const LINE: [[NodeIndex; 2]; 6] = [[A, B], [B, C], [C, D], [D, E], [E, 5], [5, 6]];
    let count_registrations = |round_trip_ms| {
        let mut world = start_network(&LINE, |config| {
            (config.ledger.tick_ms, config.ledger.dispute_window_ticks) = (25, 4000);
        });
        LINE[1..].iter().for_each(|nodes| replace_link(&mut world, *nodes, round_trip_ms, None));
        start_payment(&mut world, [A, 6]);
        assert_all_settle(&mut world, 1);
        assert_promises(&mut world);
        world.get_ledger_state().registrations().len()
    };
    assert_eq!(count_registrations(100), 0);
    assert_eq!(count_registrations(500), 0);
}

#[test]
fn large_hold_is_revealed_alone_although_its_peer_keeps_paying() {
    let mut world = start_default_network(&[[A, B]]);
    replace_link(&mut world, [A, B], 200, None);
    let request = InvoiceRequest { amount_msat: Msat(DEPOSIT.0 / 2), ..build_request(Settle, 2000) };
    let held_invoice = create_invoice(&mut world, B, request);
    pay_with_timeout(&mut world, A, &held_invoice, Some(20));
    for _ in 0..200 {
        let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
        pay_with_timeout(&mut world, A, &invoice, Some(20));
        world.run_for(20);
    }
    assert_eq!(get_status(&world, A, held_invoice.payment_hash), PaymentStatus::Settled);
    assert_all_settle(&mut world, 201);
    assert_promises(&mut world);
}

#[test]
fn holds_that_end_together_stay_within_the_exposure_limit() {
    let mut world = start_default_network(&[[A, B], [B, C]]);
    world.mark_cheater(B);
    let fulfill_count = Rc::new(Cell::new(0));
    let counted_fulfills = fulfill_count.clone();
    capture_messages(&mut world, move |envelope| {
        let is_fulfill =
            matches!((envelope.source, &envelope.payload), (C, Payload::Peer(PeerMessage::Fulfill { .. })));
        counted_fulfills.set(counted_fulfills.get() + u32::from(is_fulfill));
        is_fulfill
    });
    for _ in 0..4 {
        let request = InvoiceRequest { amount_msat: Msat(DEPOSIT.0 / 5), ..build_request(Settle, 1000) };
        let invoice = create_invoice(&mut world, C, request);
        pay_with_timeout(&mut world, A, &invoice, Some(20));
    }
    world.run_for(1500);
    assert_eq!(fulfill_count.get(), 2, "a quarter of the capacity covers two of them");
}

#[test]
fn receiver_that_has_missed_a_stall_of_the_ledger_is_paid() {
    let mut world = start_network(&[[A, B], [B, C]], |config| {
        (config.ledger.tick_ms, config.ledger.dispute_window_ticks) = (25, 4000);
    });
    world.run_for(1000);
    capture_messages(&mut world, |envelope| (envelope.source, envelope.target) == (LEDGER, C));
    world.inject_fault(LEDGER, Pause, 10_000);
    world.run_for(12_000);
    start_payment(&mut world, [A, C]);
    assert_all_settle(&mut world, 1);
    assert_promises(&mut world);
}

/// A pays D over B and C. Two other senders withhold a settle each, so D refuses every deadline from B and C for some seconds.
#[test]
fn payment_whose_parts_are_refused_takes_one_route_or_waits() {
    for (amount_msat, expected_route_count) in [(Msat(730_000_000), 1), (DEPOSIT, 2)] {
        let mut scenario = build_scenario(&[[A, B], [B, D], [A, C], [C, D], [E, B], [E + 1, C]]);
        for index in [1, 3] {
            let channel = &mut scenario.topology.channels[index];
            (channel.capacity_msat, channel.first_balance_msat) = (DEPOSIT, Some(DEPOSIT));
        }
        let mut world = start_scenario(&scenario, |config| config.is_checked = false);
        world.run_for(100);
        capture_messages(&mut world, |envelope| {
            envelope.target >= E && matches!(envelope.payload, Payload::Peer(PeerMessage::Fulfill { .. }))
        });
        for sender in [E, E + 1].repeat(2) {
            let (amount_msat, min_claim_window_ms) = (Msat(130_000_000), Some(1000));
            let request = InvoiceRequest { amount_msat, min_claim_window_ms, ..build_request(Settle, 100) };
            let invoice = create_invoice(&mut world, D, request);
            pay_with_retries(&mut world, sender, &invoice).unwrap();
        }
        world.run_for(300);
        let invoice = create_invoice(&mut world, D, InvoiceRequest { amount_msat, ..InvoiceRequest::default() });
        pay_with_retries(&mut world, A, &invoice).unwrap();
        wait_until(&mut world, |world| get_status(world, A, invoice.payment_hash) != PaymentStatus::Pending);
        let view = world.find_switch(A).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap();
        assert_eq!((view.status, view.routes.len()), (PaymentStatus::Settled, expected_route_count), "{view:?}");
        assert!(view.attempt_count > 2, "{view:?}");
    }
}
