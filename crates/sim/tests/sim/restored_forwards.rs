//! Forwarder B returns with a stale or empty disk, and has lost what became of a forward.

use sablewire_api::{
    HoldAction::{Settle, Wait},
    PaymentStatus,
};
use sablewire_proto::{Scid, Tick, lock::LockKind, wire::PeerMessage};
use sablewire_scenario::FaultAction::{EmptyDisk, Kill};
use sablewire_sim::LEDGER;

use crate::support::*;

#[test]
fn restored_forwarder_claims_a_registration_that_is_timely_only_upstream() {
    for restore in list_restores() {
        let mut world = start_line();
        let invoice = create_invoice(&mut world, C, build_request(Settle, 1000));
        pay_invoice(&mut world, &[A, B, C], &invoice, Some(Tick(100)));
        world.run_for(20);
        let [incoming_lock, outgoing_lock] = [get_lock(&world, A, AB), get_lock(&world, B, BC)];
        world.back_up_disk(B);
        world.inject_fault(A, Kill, 130 * TICK_MS);
        [B, C].into_iter().for_each(|node| world.partition_hosts(node, LEDGER, 105 * TICK_MS));
        wait_until(&mut world, |world| get_balance(world, C, BC) == DEPOSIT + AMOUNT);
        let registration_tick = find_registration_tick(&world, incoming_lock).unwrap();
        assert!((outgoing_lock.expiry..incoming_lock.expiry).contains(&registration_tick));
        world.partition_hosts(B, C, 5000);
        restore_disk(&mut world, B, restore, 0);
        assert_promises(&mut world);
        assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Settled);
        assert_gain(&world, C, 1);
        assert!(compute_gain(&world, B) > 0);
    }
}

/// The backup's incoming HTLC is owed, but was settled in the lost period. Its channel may have closed then too.
#[test]
fn deferred_credit_ends_with_its_channel_or_htlc() {
    for (has_closed, restore) in combine_cases([false, true], list_restores()) {
        let mut world = start_line();
        send_held_payment(&mut world, &[A, B, C], 1000);
        let lock = get_lock(&world, A, AB);
        world.back_up_disk(B);
        world.inject_fault(A, Kill, 6000);
        world.run_for(7000);
        if has_closed {
            world.close_channel(A, AB, false);
        }
        world.run_for(1000);
        assert!(world.get_ledger_state().is_registered_in_time(&lock) && world.is_drained());
        assert_eq!(is_closed(&world, AB), has_closed);
        let expected_gain = compute_gain(&world, B);
        restore_disk(&mut world, B, restore, EXPIRY.0 * TICK_MS);
        world.partition_hosts(A, B, EXPIRY.0 * TICK_MS + 2000);
        wait_until(&mut world, |world| world.find_switch(B).is_some());
        assert_eq!(get_info(&world, B).pending_htlc_count, 2);
        assert_promises(&mut world);
        assert_eq!((compute_gain(&world, B), is_open(&world, AB)), (expected_gain, !has_closed));
    }
}

#[test]
fn restored_htlc_is_not_paired_with_another_pass() {
    for (lock_kind, is_settled) in combine_cases([LockKind::Attempt, LockKind::Plain], [true, false]) {
        let mut world = start_network(&[[A, B], [B, C], [C, D], [D, B], [B, E]], |_| {});
        let invoice = match lock_kind {
            LockKind::Attempt => create_invoice(&mut world, E, build_request(Wait, 0)),
            LockKind::Plain => create_swap_invoice(&mut world, E, Wait),
        };
        pay_invoice(&mut world, &[A, B, C, D, B, E], &invoice, Some(Tick(200)));
        world.run_for(1000);
        let lock = get_lock(&world, A, AB);
        world.inject_fault(B, EmptyDisk, 0);
        world.run_for(1000);
        assert_eq!(world.find_switch(B).unwrap().list_htlcs().filter(|view| view.lock_hash == lock.hash).count(), 4);
        if is_settled {
            let preimage = (lock_kind == LockKind::Plain).then_some(SWAP_PREIMAGE);
            world.execute_command(E, |switch| switch.settle_invoice(&invoice.payment_hash, preimage).unwrap());
        } else {
            cancel_invoice(&mut world, E, invoice.payment_hash);
        }
        assert_promises(&mut world);
        assert_gain(&world, E, is_settled.into());
        assert!([B, C, D].iter().all(|node| (1..10_000).contains(&compute_gain(&world, *node))), "only fees");
    }
}

/// The expired first attempt is still in the channel to D, which was down, when the second one passes B.
#[test]
fn restored_htlc_is_not_paired_with_another_attempt() {
    const BD: Scid = Scid(3);
    for preimage in [None, Some(SWAP_PREIMAGE)] {
        let mut world = start_network(&[[A, B], [B, C], [B, D], [D, C]], |_| {});
        let invoice = match preimage {
            None => create_invoice(&mut world, C, build_request(Wait, 0)),
            Some(_) => create_swap_invoice(&mut world, C, Wait),
        };
        drop_messages(&mut world, D, C);
        pay_invoice(&mut world, &[A, B, D, C], &invoice, Some(Tick(30)));
        world.run_for(1000);
        world.inject_fault(D, Kill, 6000);
        reconnect_hosts(&mut world, D, C);
        wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Failed);
        pay_invoice(&mut world, &[A, B, C], &invoice, Some(Tick(300)));
        world.run_for(1000);
        world.inject_fault(B, EmptyDisk, 0);
        world.run_for(1000);
        wait_until(&mut world, |world| {
            world.find_switch(B).unwrap().list_htlcs().map(|view| view.scid).eq([AB, BC, BD])
        });
        world.execute_command(C, |switch| switch.settle_invoice(&invoice.payment_hash, preimage).unwrap());
        assert_promises(&mut world);
        assert_gain(&world, C, 1);
        assert!([B, D].iter().all(|node| (1..10_000).contains(&compute_gain(&world, *node))), "only fees");
    }
}

/// B's backup holds an undelivered add, and the peer of its incoming HTLC stays down for longer than the ping timeout.
#[test]
fn ping_does_not_precede_a_retransmission() {
    for restore in list_restores() {
        let mut world = start_line();
        drop_messages(&mut world, B, C);
        send_held_payment(&mut world, &[A, B, C], 10_000);
        assert_eq!((get_header(&world, B, BC).sequence, get_channel(&world, C, BC).incoming.sequence()), (1, 0));
        world.back_up_disk(B);
        world.inject_fault(A, Kill, 6000);
        restore_disk(&mut world, B, restore, 0);
        let messages = record_messages(&mut world, B, C);
        world.run_for(4000);
        // A ping before the `Reestablish` only asks the peer to repeat its own.
        let mut messages = messages.take();
        messages.retain(|message| !matches!(message, PeerMessage::EpochTags { .. }));
        let start_index = messages.iter().rposition(|message| matches!(message, PeerMessage::Reestablish(_))).unwrap();
        assert!(matches!(messages[start_index + 1], PeerMessage::Update(_)), "{messages:?}");
        assert_route_is_usable(&mut world, &[B, C]);
        assert_promises(&mut world);
    }
}
