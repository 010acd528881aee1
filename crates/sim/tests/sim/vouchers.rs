//! The vouchers of the forwarder Q, in the network of `prepayments`.

use std::{cell::Cell, rc::Rc};

use sablewire_api::{HoldAction, InvoiceRequest, PaymentOptions, PaymentStatus};
use sablewire_proto::{
    Msat, Scid,
    crypto::Keyring,
    graph::ChannelPolicy,
    lock::{LockKind, Opening},
    onion::{FailureCode, HopPayload, OnionPacket},
    prepayment::VoucherId,
    wire::{PeerMessage, RemovalKind},
};
use sablewire_scenario::FaultAction;
use sablewire_sim::{Payload, World, campaign::cheater::forge_removal};

use crate::{prepayments::*, support::*};

/// Returns the cell that has the voucher id of the last add to Q. From an add with a plain lock on, it drops Q's releases.
fn record_voucher_id(world: &mut World) -> Rc<Cell<VoucherId>> {
    let (keyring, voucher_id, mut has_plain_lock) = (world.get_keyring(Q), Rc::<Cell<_>>::default(), false);
    let last_id = voucher_id.clone();
    world.set_interceptor(move |_, envelope| {
        if let (Q, Payload::Peer(PeerMessage::Update(update))) = (envelope.target, &envelope.payload)
            && let Some((add, routing)) = update.delta.adds.iter().zip(&update.routing).next()
        {
            last_id.set(routing.onion.peel(&keyring, &add.htlc.lock.hash).unwrap().secret.derive_voucher_id());
            has_plain_lock |= add.htlc.lock.hash.kind() == LockKind::Plain;
        }
        let is_release = matches!(envelope.payload, Payload::Peer(PeerMessage::Release { .. }));
        !(has_plain_lock && is_release && envelope.source == Q)
    });
    voucher_id
}

/// Lets the jammer, which has no quote, name the voucher `id` in three onions. Returns how many of them Q forwards.
fn count_redemptions(world: &mut World, id: VoucherId) -> u64 {
    let [keyring, receiver_keyring] = [Q, R].map(|node| world.get_keyring(node));
    world.set_interceptor(move |_, envelope| {
        if let (JAMMER, Payload::Peer(PeerMessage::Update(update))) = (envelope.source, &mut envelope.payload) {
            for (add, routing) in update.delta.adds.iter().zip(&mut update.routing) {
                let hash = add.htlc.lock.hash;
                let mut onion = routing.onion.peel(&keyring, &hash).unwrap();
                let last_payload = onion.next_packet.peel(&receiver_keyring, &hash).unwrap().payload;
                let HopPayload::Forward { voucher_id, .. } = &mut onion.payload else { panic!("Q forwards") };
                *voucher_id = id;
                let hops = [(keyring.onion_key(), onion.payload), (receiver_keyring.onion_key(), last_payload)];
                routing.onion = OnionPacket::build(&keyring, &hash.0, &hash, &hops).unwrap().0;
            }
        }
        true
    });
    let add_count = get_totals(world, Q).outgoing_add_count;
    for _ in 0..3 {
        let invoice = create_invoice(world, R, build_request(HoldAction::Wait, 0));
        pay_invoice(world, &[JAMMER, Q, R], &invoice, None);
        world.run_for(100);
    }
    get_totals(world, Q).outgoing_add_count - add_count
}

#[test]
fn forwarder_issues_a_voucher_only_for_a_prompt_failure_and_redeems_it_once() {
    for (hold_ms, expected_count) in [(0, 1), (1200, 0)] {
        let mut world = start_congested_network(false, |_| {});
        let voucher_id = record_voucher_id(&mut world);
        let options = build_options(&world, &[SENDER, UPSTREAM, Q, R], None);
        assert_eq!(complete_payment(&mut world, options, HoldAction::Fail, hold_ms).attempt_count, 2);
        assert_eq!(count_redemptions(&mut world, voucher_id.get()), expected_count, "hold_ms {hold_ms}");
    }
}

/// The late settle costs Q a ledger fee, which the prepayment must cover.
#[test]
fn failed_plain_lock_that_its_payer_settles_leaves_no_voucher() {
    let mut world = start_congested_network(false, |config| config.is_checked = false);
    let invoice = create_swap_invoice(&mut world, R, HoldAction::Fail);
    let voucher_id = record_voucher_id(&mut world);
    // A slow reservation has no voucher, so the plain lock is prepaid.
    world.inject_fault(R, FaultAction::Pause, 1100);
    stage_plain_lock(&mut world, &[UPSTREAM, Q, R], &invoice, None);
    world.run_for(100);
    let redemption_count = count_redemptions(&mut world, voucher_id.get());
    let opening = Opening { preimage: SWAP_PREIMAGE, attempt_secret: None, claim_deadline: None, is_part: false };
    let update = forge_removal(&world, UPSTREAM, &get_channel(&world, UPSTREAM, BC), RemovalKind::settled(opening));
    world.inject_payload(UPSTREAM, Q, Payload::Peer(PeerMessage::Update(Box::new(update))));
    world.run_for(3000);
    assert_late_settles(&world, R, 1);
    assert_eq!(redemption_count, 0);
}

#[test]
fn retry_of_a_plain_lock_names_no_voucher_for_its_forwarded_attempt() {
    let mut world = start_congested_network(false, |_| {});
    let invoice = create_swap_invoice(&mut world, LAST, HoldAction::Wait);
    world.inject_fault(LAST, FaultAction::Pause, 1100);
    pay_with_retries(&mut world, SENDER, &invoice).unwrap();
    let has_plain_lock = |world: &World| {
        world.find_switch(SENDER).unwrap().list_htlcs().any(|view| view.lock_hash.kind() == LockKind::Plain)
    };
    wait_until(&mut world, has_plain_lock);
    world.inject_fault(LAST, FaultAction::Kill, 300);
    world.run_for(5000);
    settle_swap_invoice(&mut world, LAST);
    wait_for_status(&mut world, SENDER, invoice.payment_hash, PaymentStatus::Settled);
    assert_promises(&mut world);
}

#[test]
fn payment_with_a_voucher_outlasts_a_restart_of_its_forwarder_or_its_receiver() {
    for node in [Q, R] {
        let mut world = start_congested_network(false, |_| {});
        refuse_attempts(&mut world, Q, PREPAYMENT, 1, FailureCode::NodeOverloaded);
        let invoice = create_invoice(&mut world, R, build_request(HoldAction::Settle, 0));
        pay_with_retries(&mut world, SENDER, &invoice).unwrap();
        world.run_for(50);
        world.inject_fault(node, FaultAction::Kill, 1500);
        assert_promises(&mut world);
        assert_eq!(get_status(&world, SENDER, invoice.payment_hash), PaymentStatus::Settled, "node {node}");
        assert_eq!(get_totals(&world, SENDER).upfront_fee_paid_msat.0 / PREPAYMENT.0, 1);
    }
}

#[test]
fn forwarder_issues_a_voucher_for_a_prepayment_under_its_previous_policy() {
    let mut world = start_congested_network(false, |_| {});
    let (scid, amount_msat) = (Scid(3), Msat(100_000_000));
    let invoice = create_invoice(&mut world, R, InvoiceRequest { amount_msat, ..InvoiceRequest::default() });
    refuse_attempts(&mut world, Q, Msat(5000), 1, FailureCode::NodeOverloaded);
    let policy = ChannelPolicy { fee_rate_ppm: 500, ..ChannelPolicy::default() };
    world.execute_command(Q, |switch| switch.set_channel_policy(scid, policy).unwrap());
    pay_with_retries(&mut world, SENDER, &invoice).unwrap();
    assert_promises(&mut world);
    let view = world.find_switch(SENDER).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap();
    assert_eq!(summarize_result(&view), (PaymentStatus::Settled, 3, None), "{:?}", world.refusals);
}

#[test]
#[should_panic(expected = "K352:")]
fn only_forwarder_earns_less_than_its_fee_by_reporting_expiries() {
    let mut world = start_congested_network(false, |_| {});
    refuse_attempts(&mut world, Q, PREPAYMENT, 2, FailureCode::Expired);
    complete_payment(&mut world, PaymentOptions::default(), HoldAction::Settle, 0);
    world.run_for(1000);
    assert!(sum_earnings(&world, Q) <= SUCCESS_FEE, "K352: the forwarder earns {}", sum_earnings(&world, Q));
}
