//! Honest nodes that restore a backup or start with an empty disk while HTLCs are pending.

use sablewire_api::{
    ChannelState,
    HoldAction::{Fail, Settle, Wait},
    InvoiceStatus, OUTCOME_UNKNOWN, PaymentStatus,
};
use sablewire_proto::{Msat, Scid, graph::ChannelPolicy, wire::PeerMessage};
use sablewire_scenario::FaultAction::{EmptyDisk, Kill};
use sablewire_sim::{LEDGER, Payload, World, campaign::cheater::register_preimages};

use crate::support::*;

#[test]
fn second_restore_does_not_revive_an_add_whose_incoming_htlc_was_failed() {
    for restore in list_restores() {
        for upstream_outage_ms in [0, 3000] {
            let mut world = start_line();
            drop_messages(&mut world, B, C);
            let invoice = send_held_payment(&mut world, &[A, B, C], 0);
            wait_for_acknowledgement(&mut world, A, AB);
            world.back_up_disk(B);
            world.inject_fault(B, EmptyDisk, 0);
            let invalid_onion_count = count_invalid_onions(&mut world);
            world.run_for(2000);
            assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Failed);

            world.inject_fault(A, Kill, upstream_outage_ms);
            restore_disk(&mut world, B, restore, 0);
            assert_promises(&mut world);
            assert_eq!((invalid_onion_count.get(), get_invoice_status(&world, C, &invoice)), (1, InvoiceStatus::Open));
        }
    }
}

#[test]
fn restored_payee_keeps_a_forwarded_add_that_is_repeated_with_an_invalid_onion() {
    for downstream_outage_ms in [0, 2000] {
        let mut world = start_network(&[[A, B], [B, C], [C, D]], |_| {});
        drop_messages(&mut world, C, B);
        let invoice = send_held_payment(&mut world, &[A, B, C, D], 5000);
        wait_for_acknowledgement(&mut world, C, Scid(3));
        world.inject_fault(A, Kill, 3000);
        world.back_up_disk(B);
        restore_disk(&mut world, B, Restore::Backup, 0);
        world.inject_fault(C, EmptyDisk, 0);
        world.inject_fault(D, Kill, downstream_outage_ms);
        let invalid_onion_count = count_invalid_onions(&mut world);
        assert_promises(&mut world);
        assert_eq!(invalid_onion_count.get(), 1);
        assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Settled);
    }
}

/// The successor of E's HTLC expires between A's HTLC and its successor. B registers the opening of its orphan, which
/// charges both senders, and the tags pass each amount on.
#[test]
fn orphans_of_one_plain_lock_cost_the_forwarder_nothing() {
    let mut world = start_network(&[[A, B], [B, C], [E, B], [B, D]], |_| {});
    for (path, scid, expiry) in [([A, B, C], AB, EXPIRY), ([E, B, D], Scid(3), EXPIRY.saturating_add(5))] {
        let invoice = create_swap_invoice(&mut world, path[2], Wait);
        stage_plain_lock(&mut world, &path, &invoice, Some(expiry));
        wait_for_acknowledgement(&mut world, path[0], scid);
    }
    let list_htlcs = |world: &World| -> Vec<_> {
        world.find_switch(B).unwrap().list_htlcs().map(|view| (view.scid, view.amount_msat, view.expiry_tick)).collect()
    };
    let expected_htlcs = list_htlcs(&world);
    assert_eq!(expected_htlcs.len(), 4);
    world.inject_fault(B, EmptyDisk, 0);
    world.run_for(2000);
    assert_eq!(list_htlcs(&world), expected_htlcs);

    let payment_hash = SWAP_PREIMAGE.compute_hash();
    world.execute_command(D, |switch| switch.settle_invoice(&payment_hash, Some(SWAP_PREIMAGE)).unwrap());
    world.execute_command(C, |switch| switch.cancel_invoice(&payment_hash).unwrap());
    assert_promises(&mut world);
    let statuses = [A, E].map(|sender| get_status(&world, sender, payment_hash));
    assert_eq!(statuses, [PaymentStatus::Settled; 2]);
    assert!(compute_gain(&world, B) > 0);
    assert_gain(&world, C, 1);
    assert_eq!(get_totals(&world, C).received_msat, AMOUNT);
    assert_gain(&world, D, 1);
}

#[test]
fn restored_forward_under_an_earlier_fee_is_paid_through_the_registry() {
    let mut world = start_line();
    let invoice = send_held_payment(&mut world, &[A, B, C], 5000);
    let policy = ChannelPolicy { base_fee_msat: Msat(7), ..ChannelPolicy::default() };
    world.execute_command(B, |switch| switch.set_channel_policy(BC, policy).unwrap());
    world.run_for(1000);
    world.inject_fault(B, EmptyDisk, 0);
    assert_promises(&mut world);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Settled);
    assert!(get_balance(&world, B, AB) + get_balance(&world, B, BC) > DEPOSIT + DEPOSIT);
}

#[test]
fn rebuild_adopts_the_release_in_the_reestablish() {
    let mut world = start_line();
    let invoice = create_swap_invoice(&mut world, B, Fail);
    stage_plain_lock(&mut world, &[A, B], &invoice, None);
    world.set_interceptor(|_, envelope| !matches!(envelope.payload, Payload::Peer(PeerMessage::Release { .. })));
    world.run_for(100);
    let lock = get_lock(&world, A, AB);
    let id = get_channel(&world, A, AB).outgoing.proof.htlcs[0].id;
    assert!(get_channel(&world, B, AB).incoming.release.body.contains(id));
    assert!(!get_channel(&world, A, AB).outgoing.release.body.contains(id));
    register_preimages(&mut world, C, [SWAP_PREIMAGE]);
    world.inject_fault(A, EmptyDisk, 0);
    assert_promises(&mut world);
    assert!(world.get_ledger_state().is_registered_in_time(&lock));
    assert_eq!(get_balance(&world, A, AB), DEPOSIT);
}

#[test]
fn unmatched_settle_survives_a_restart() {
    let mut world = start_network(&[[A, B], [B, C], [C, D]], |_| {});
    let invoice = create_swap_invoice(&mut world, C, Wait);
    stage_plain_lock(&mut world, &[A, B, C], &invoice, None);
    drop_messages(&mut world, A, B);
    // B defers the retransmitted add, because its channel to C is unconfirmed.
    world.inject_fault(C, Kill, 30_000);
    world.inject_fault(B, Kill, 0);
    reconnect_hosts(&mut world, A, B);
    world.mark_cheater(D);
    register_preimages(&mut world, D, [SWAP_PREIMAGE]);
    world.run_for(1000);
    let totals = get_totals(&world, B);
    assert_eq!([totals.incoming_add_count, totals.outgoing_add_count, totals.refused_forward_count], [2, 1, 0]);
    world.run_for(24_000);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Settled);
    assert_eq!(get_totals(&world, B).success_fee_earned_msat, Msat::ZERO);

    world.inject_fault(B, Kill, 0);
    assert_promises(&mut world);
    assert_eq!(get_totals(&world, B).success_fee_earned_msat, Msat::ZERO);
    assert_eq!(get_totals(&world, B).surplus_msat, AMOUNT + get_totals(&world, A).success_fee_paid_msat);
}

#[test]
fn repeated_payment_of_a_lost_invoice_is_not_a_fee() {
    let mut world = start_network(&[[A, B], [B, C], [D, A]], |_| {});
    send_payment(&mut world, &[B, C], Settle, 0);
    // A pays on the registration and receives no acknowledgement, so it retransmits the add and its settle.
    drop_messages(&mut world, B, A);
    let payment_hash = send_payment(&mut world, &[D, A, B], Settle, 0);
    world.run_for(8000);
    assert_eq!(get_status(&world, D, payment_hash), PaymentStatus::Settled);
    world.set_interceptor(|_, _| true);
    world.inject_fault(A, Kill, 2000);
    world.inject_fault(B, EmptyDisk, 0);
    assert_promises(&mut world);
    let totals = get_totals(&world, B);
    assert_eq!((totals.settled_forward_count, totals.success_fee_earned_msat), (0, Msat::ZERO));
    assert_eq!(totals.surplus_msat, AMOUNT);
}

#[test]
fn restored_forward_whose_successor_is_already_paid_is_not_income() {
    let mut world = start_line();
    send_held_payment(&mut world, &[A, B, C], 2000);
    let lock = get_lock(&world, A, AB);
    world.inject_fault(A, Kill, 4000);
    world.inject_fault(B, EmptyDisk, 0);
    assert!(world.run_until(3000, |world| world.get_ledger_state().get_registration(&lock.hash).is_some()));
    // B pairs the HTLCs, then pays C, and only then claims the incoming HTLC.
    world.partition_hosts(B, C, 4000);
    world.run_for(100);
    world.partition_hosts(B, LEDGER, 6000);
    world.set_interceptor(|_, envelope| !matches!(envelope.payload, Payload::Peer(PeerMessage::Fulfill { .. })));
    assert_promises(&mut world);
    assert_eq!((get_totals(&world, B).settled_forward_count, get_income(&world, B)), (1, Msat::ZERO));
}

/// The ledger states that the HTLC of the backup has expired before A can learn that it settled that HTLC.
fn assert_paid_payment_is_unknown(inject_faults: impl FnOnce(&mut World)) {
    let mut world = start_line();
    let payment_hash = send_payment(&mut world, &[A, B], Settle, 1000);
    world.back_up_disk(A);
    world.run_for(20_000);
    inject_faults(&mut world);
    assert_promises(&mut world);
    assert_eq!(get_balance(&world, A, AB), DEPOSIT - AMOUNT);
    let view = world.find_switch(A).unwrap().find_payment_by_hash(&payment_hash).unwrap();
    assert_eq!((view.status, view.failure_reason.as_deref()), (PaymentStatus::Pending, Some(OUTCOME_UNKNOWN)));
}

#[test]
fn paid_payment_of_a_backup_does_not_fail_before_the_peer_answers() {
    for restore in list_revealed_restores() {
        assert_paid_payment_is_unknown(|world| {
            world.inject_fault(B, Kill, 2000);
            restore_disk(world, A, restore, 0);
        });
    }
}

#[test]
fn paid_payment_of_a_backup_does_not_fail_after_the_peer_has_force_closed() {
    for restore in list_revealed_restores() {
        // A returns during the dispute window, or after it.
        for outage_ms in [2000, 150_000] {
            assert_paid_payment_is_unknown(|world| {
                restore_disk(world, A, restore, outage_ms);
                world.close_channel(B, AB, true);
            });
        }
    }
}

#[test]
fn expired_payment_of_an_intact_disk_fails_once_the_peer_answers_or_the_channel_closes() {
    for is_closed in [false, true] {
        let mut world = start_line();
        drop_messages(&mut world, A, B);
        let payment_hash = send_payment(&mut world, &[A, B], Settle, 0);
        world.inject_fault(B, Kill, 150_000);
        world.inject_fault(A, Kill, 0);
        reconnect_hosts(&mut world, A, B);
        world.run_for(1000);
        if is_closed {
            world.close_channel(A, AB, true);
            world.run_for(140_000);
            assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Failed);
        }
        assert_promises(&mut world);
        assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Failed);
    }
}

#[test]
fn restarted_payer_keeps_acknowledged_proofs_against_a_forked_backup() {
    for restore in list_restores() {
        let mut world = start_line();
        // Both ends forget the first proof, and then sign another with its sequence.
        [A, B].into_iter().for_each(|node| world.mark_cheater(node));
        send_payment(&mut world, &[A, B], Wait, 0);
        world.run_for(1000);
        world.back_up_disk(B);
        [A, B].into_iter().for_each(|node| world.inject_fault(node, EmptyDisk, 100));
        world.run_for(1000);
        for _ in 0..2 {
            send_payment(&mut world, &[A, B], Settle, 0);
            world.run_for(1000);
        }
        assert_eq!(get_balance(&world, B, AB), DEPOSIT + AMOUNT + AMOUNT);

        restore_disk(&mut world, B, restore, 100);
        world.inject_fault(A, Kill, 0);
        world.run_for(5000);
        assert_eq!(get_balance(&world, B, AB), DEPOSIT + AMOUNT + AMOUNT);
    }
}

/// B has A's `Shutdown`, and has agreed to the close unless an HTLC is pending. A forgets it and pays as soon as it can.
#[test]
fn peer_that_lost_its_shutdown_causes_no_violation() {
    for (has_pending_htlc, ledger_outage_ms) in combine_cases([false, true], [0, 1000]) {
        let mut world = start_line();
        let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
        send_held_payment(&mut world, &[A, B], if has_pending_htlc { 5000 } else { 0 });
        world.run_for(1000);
        world.back_up_disk(A);
        let answers = capture_messages(&mut world, |envelope| (envelope.source, envelope.target) == (B, A));
        world.close_channel(A, AB, false);
        if has_pending_htlc {
            // A would wait for the HTLC before it sends this.
            world.inject_payload(A, B, Payload::Peer(PeerMessage::Shutdown { scid: AB }));
        }
        world.run_for(100);
        let answers = answers.take();
        assert!(matches!(answers[0], Payload::Peer(PeerMessage::Shutdown { .. })));
        assert_eq!(matches!(answers.last(), Some(Payload::Peer(PeerMessage::CloseSigned(_)))), !has_pending_htlc);
        restore_disk(&mut world, A, Restore::Backup, 0);
        world.partition_hosts(A, LEDGER, ledger_outage_ms);
        reconnect_hosts(&mut world, A, B);
        wait_until(&mut world, |world| {
            let view = world.find_switch(A).and_then(|switch| switch.find_channel(AB));
            view.is_some_and(|view| view.is_active || view.state != ChannelState::Open)
        });
        pay_invoice(&mut world, &[A, B], &invoice, None);
        assert_promises(&mut world);
        assert!(is_closed(&world, AB));
        assert_eq!(world.get_ledger_state().transaction_counts().force_close, 0);
    }
}
