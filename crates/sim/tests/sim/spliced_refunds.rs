//! Refunds after a stale close whose evidence precedes a withdrawal, so that the ledger clamps the payout.

use sablewire_api::{HoldAction, PaymentStatus};
use sablewire_proto::{
    MAX_AMOUNT, Msat,
    ledger::{LedgerRequest, Operation},
    proof::ChannelEvidence,
    wire::{PeerMessage, RefundRequest},
};
use sablewire_scenario::FaultAction;
use sablewire_sim::{
    Payload, World,
    campaign::{
        cheater::submit_force_close,
        watchtower::{Responses, copy_responses, submit_response},
    },
};

use crate::{splices::empty_channel, stale_closes::close_from_backup, support::*};

/// A closes from its backup while the cheater B is away. B pays no late settle, and requests the largest refund with
/// `evidence`.
pub fn close_and_request_refund(world: &mut World, evidence: ChannelEvidence) {
    world.set_interceptor(|_, envelope| match &envelope.payload {
        Payload::Request(LedgerRequest::Submit(signed)) if envelope.source == B => {
            !matches!(signed.body.operation, Operation::SettleLate(_))
        }
        payload => !matches!(payload, Payload::Peer(PeerMessage::RefundRequest(_))),
    });
    close_from_backup(world, A, B, AB, Restore::Backup);
    world.run_for(2000);
    let message = PeerMessage::RefundRequest(Box::new(RefundRequest { scid: AB, amount: MAX_AMOUNT, evidence }));
    let peer = world.plan.node_ids[B as usize];
    world.execute_command(A, move |switch| switch.handle_peer_message(switch.codec().verify(peer, message).unwrap()));
    world.run_for(10_000);
}

#[test]
fn cheater_is_not_refunded_what_it_has_withdrawn() {
    for later_payment_count in [0, 1] {
        let mut world = start_network(&[[A, B]], |_| {});
        world.mark_cheater(B);
        world.back_up_disk(A);
        assert_route_is_usable(&mut world, &[A, B]);
        empty_channel(&mut world, B, AB);
        (0..later_payment_count).for_each(|_| assert_route_is_usable(&mut world, &[A, B]));
        let evidence = sign_evidence(&world, B, AB);
        close_and_request_refund(&mut world, evidence);
        assert_gain(&world, A, -1 - later_payment_count);
    }
}

#[test]
fn cheater_is_not_paid_a_pending_htlc_whose_amount_it_has_withdrawn() {
    let mut world = start_network(&[[A, B]], |_| {});
    world.mark_cheater(B);
    let initial_evidence = sign_evidence(&world, B, AB);
    assert_route_is_usable(&mut world, &[B, A]);
    world.back_up_disk(A);
    let invoice = send_held_payment(&mut world, &[A, B], 100);
    let mut evidence = sign_evidence(&world, B, AB);
    evidence[1] = initial_evidence[1].clone();
    // B registers the opening, because its fulfill is lost.
    drop_messages(&mut world, B, A);
    let lock = get_lock(&world, A, AB);
    wait_until(&mut world, |world| find_registration_tick(world, lock).is_some());
    world.set_interceptor(|_, _| true);
    reconnect_hosts(&mut world, A, B);
    wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Settled);
    empty_channel(&mut world, B, AB);
    close_and_request_refund(&mut world, evidence);
    assert_gain(&world, A, 0);
}

#[test]
fn absent_peer_does_not_pay_twice_for_an_htlc_that_the_stale_closer_has_withdrawn() {
    let restarts = [(A, 0), (B, 0), (A, 60), (B, 60), (A, 2000)];
    for (has_htlc_in_backup, (restarted_node, delay_ms)) in combine_cases([true, false], restarts) {
        let mut world = start_network(&[[A, B]], |_| {});
        world.back_up_disk(A);
        let payment_hash = send_payment(&mut world, &[B, A], HoldAction::Settle, 100);
        world.run_for(20);
        if has_htlc_in_backup {
            world.back_up_disk(A);
        }
        wait_for_status(&mut world, B, payment_hash, PaymentStatus::Settled);
        empty_channel(&mut world, A, AB);
        close_from_backup(&mut world, A, B, AB, Restore::Backup);
        world.run_for(delay_ms);
        world.inject_fault(restarted_node, FaultAction::Kill, 0);
        world.run_for(10_000);
        assert_gain(&world, B, -1);
        assert_promises(&mut world);
    }
}

#[test]
fn stale_closer_keeps_what_it_has_withdrawn() {
    let mut world = start_network(&[[A, B]], |_| {});
    world.mark_cheater(B);
    world.back_up_disk(A);
    let evidence = sign_evidence(&world, B, AB);
    assert_route_is_usable(&mut world, &[B, A]);
    empty_channel(&mut world, A, AB);
    close_and_request_refund(&mut world, evidence);
    assert_eq!(get_balance(&world, A, AB), Msat::ZERO);
    assert_gain(&world, A, 1);
}

#[test]
fn absent_node_repeats_no_settle_that_a_cheater_has_withdrawn() {
    for (is_htlc_in_evidence, has_watchtower) in combine_cases([true, false], [true, false]) {
        let mut world = start_line();
        world.mark_cheater(B);
        assert_route_is_usable(&mut world, &[B, A]);
        let mut evidence = sign_evidence(&world, B, AB);
        let invoice = send_held_payment(&mut world, &[A, B], 100);
        if is_htlc_in_evidence {
            evidence = sign_evidence(&world, B, AB);
        }
        wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Settled);
        empty_channel(&mut world, B, AB);
        let mut responses = Responses::new();
        copy_responses(&mut world, A, &mut responses);
        let outage_ms = get_dispute_window_ms(&world) + 80_000;
        world.inject_fault(A, FaultAction::Kill, outage_ms);
        submit_force_close(&mut world, B, evidence);
        wait_until(&mut world, |world| !is_open(world, AB));
        world.inject_fault(B, FaultAction::Kill, 2 * outage_ms);
        if has_watchtower {
            submit_response(&mut world, C, &responses[&(A, AB)]);
        }
        world.run_for(outage_ms + 10_000);
        assert!(is_closed(&world, AB));
        assert_gain(&world, A, 0);
    }
}
