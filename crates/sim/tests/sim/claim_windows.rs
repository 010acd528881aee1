//! A receiver whose payer withholds the settle registers early enough for its claim window and for a slow ledger.

use std::{cell::Cell, rc::Rc};

use sablewire_api::{HoldAction::Settle, InvoiceRequest, PaymentStatus};
use sablewire_proto::{Msat, proof::HashLock, wire::PeerMessage};
use sablewire_scenario::FaultAction::Pause;
use sablewire_sim::{LEDGER, Payload, World};

use crate::{
    deadlines::{pay_with_timeout, wait_for_result},
    payment_flow::{collect_failures, replace_link, start_default_network, start_payment},
    support::*,
};

/// Pays C over B, which takes A's settle and passes none on. Returns the lock of the paid attempt.
fn withhold_settle(world: &mut World, min_claim_window_ms: u32) -> HashLock {
    world.mark_cheater(B);
    let request = InvoiceRequest { min_claim_window_ms: Some(min_claim_window_ms), ..build_request(Settle, 0) };
    let invoice = create_invoice(world, C, request);
    capture_messages(world, |envelope| {
        matches!(&envelope.payload, Payload::Peer(PeerMessage::Update(update))
            if envelope.source == B && update.delta.removals.iter().any(|removal| removal.kind.opening().is_some()))
    });
    pay_with_timeout(world, A, &invoice, None);
    assert_eq!(wait_for_result(world).status, PaymentStatus::Settled);
    world.partition_hosts(B, C, 200_000);
    get_channel(world, C, BC).incoming.proof.htlcs.last().unwrap().lock
}

#[test]
fn receiver_is_paid_across_any_ledger_disconnection_within_its_claim_window() {
    for (window_ms, start_ms) in combine_cases([5000, 20_000], (0..28_000).step_by(2000)) {
        let mut world = start_default_network(&[[A, B], [B, C]]);
        let lock = withhold_settle(&mut world, window_ms);
        world.run_for(start_ms);
        world.partition_hosts(C, LEDGER, u64::from(window_ms) - RECONNECT_TIMEOUT_MS);
        wait_for_tick(&mut world, lock.deadline());
        assert!(world.get_ledger_state().is_registered_in_time(&lock));
    }
}

#[test]
fn receiver_is_paid_despite_a_long_round_trip_to_the_ledger() {
    for (tick_ms, round_trip_ms) in combine_cases([25, 1000], [1000, 2500]) {
        let mut world = start_network(&[[A, B], [B, C]], |config| {
            (config.ledger.tick_ms, config.ledger.dispute_window_ticks, config.lease_ms) = (tick_ms, 4000, 5000);
        });
        replace_link(&mut world, [C, LEDGER], round_trip_ms, None);
        world.run_for(30_000);
        let lock = withhold_settle(&mut world, 0);
        wait_for_tick(&mut world, lock.deadline());
        assert!(world.get_ledger_state().is_registered_in_time(&lock));
    }
}

#[test]
fn receiver_refuses_a_deadline_that_its_round_trip_to_the_ledger_would_miss() {
    let mut world =
        start_network(&[[A, B], [B, C]], |config| (config.ledger.tick_ms, config.lease_ms) = (1000, 40_000));
    replace_link(&mut world, [C, LEDGER], 14_000, None);
    world.run_for(200_000);
    let lock = withhold_settle(&mut world, 0);
    assert_eq!(lock.hash.claim_deadline(), None);
    wait_for_tick(&mut world, lock.deadline());
    assert!(world.get_ledger_state().is_registered_in_time(&lock));
}

#[test]
fn one_delayed_heartbeat_causes_no_refusal_and_no_registration() {
    let mut world = start_default_network(&[[A, B], [B, C]]);
    world.inject_fault(LEDGER, Pause, 15_000);
    world.run_for(15_100);
    start_payment(&mut world, [A, C]);
    assert_eq!(collect_failures(&mut world, 1), []);
    assert_eq!(world.resolved_payments[0].2.attempt_count, 1);
    assert_promises(&mut world);
    assert_eq!(world.get_ledger_state().registrations().len(), 0);
}

/// C's ledger connection stays open and delivers nothing. B takes every settle of A, passes none on, and removes the HTLCs.
#[test]
fn silent_ledger_connection_costs_a_receiver_at_most_its_exposure_limit() {
    let mut world = start_default_network(&[[A, B], [B, C]]);
    world.mark_cheater(B);
    let revealed_amount = Rc::new(Cell::new(Msat::ZERO));
    let counted_amount = revealed_amount.clone();
    let amount_msat = Msat(DEPOSIT.0 / 50);
    // B's switch is honest, so it is shown no fulfill.
    capture_messages(&mut world, move |envelope| match (envelope.source, &envelope.payload) {
        (C, Payload::Peer(PeerMessage::Fulfill { opening, .. })) => {
            counted_amount.set(counted_amount.get() + opening.claim_deadline.map_or(Msat::ZERO, |_| amount_msat));
            true
        }
        (C, Payload::Request(_)) => true,
        _ => false,
    });
    for _ in 0..80 {
        let invoice = create_invoice(&mut world, C, InvoiceRequest { amount_msat, ..InvoiceRequest::default() });
        pay_with_timeout(&mut world, A, &invoice, Some(1));
        world.run_for(250);
    }
    assert_eq!(revealed_amount.get(), Msat(2 * DEPOSIT.0 / 4));
}
