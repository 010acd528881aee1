//! A receiver whose payer withholds the settle registers early enough for its claim window and for a slow ledger.

use sablewire_api::{HoldAction::Settle, InvoiceRequest, PaymentStatus};
use sablewire_proto::{proof::HashLock, wire::PeerMessage};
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
