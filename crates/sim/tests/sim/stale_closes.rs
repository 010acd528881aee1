//! Refunds after a node has force-closed, and its peer has missed the dispute window.

use sablewire_api::{
    HoldAction::{Fail, Settle, Wait},
    InvoiceStatus, PaymentStatus,
};
use sablewire_proto::{
    Scid, Tick,
    wire::{PeerMessage, RefundRequest},
};
use sablewire_scenario::{
    FaultAction::{Kill, Pause},
    NodeIndex,
};
use sablewire_sim::{LEDGER, Payload, World};

use crate::support::*;

/// Restores `closer`, force-closes the channel `scid`, and runs until `peer` returns after the payout.
pub fn close_from_backup(world: &mut World, closer: NodeIndex, peer: NodeIndex, scid: Scid, restore: Restore) {
    let outage_ms = get_dispute_window_ms(world).max(EXPIRY.0 * TICK_MS) + 20_000;
    world.inject_fault(peer, Kill, outage_ms);
    restore_disk(world, closer, restore, 0);
    world.run_for(4000);
    world.close_channel(closer, scid, true);
    assert!(world.run_until(outage_ms, |world| world.find_switch(peer).is_some()) && is_closed(world, scid));
}

#[test]
fn close_with_an_old_release_costs_the_absent_peer_nothing() {
    for (restore, is_removal_acknowledged) in combine_cases(list_revealed_restores(), [false, true]) {
        let mut world = start_line_with_registrant(|_| {});
        let invoice = create_swap_invoice(&mut world, C, Wait);
        pay_invoice(&mut world, &[A, B, C], &invoice, Some(EXPIRY));
        world.run_for(20);
        world.back_up_disk(C);
        cancel_invoice(&mut world, C, invoice.payment_hash);
        wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Failed);
        if is_removal_acknowledged {
            send_payment(&mut world, &[B, C], Fail, 0);
        }
        register_swap_preimage(&mut world);
        close_from_backup(&mut world, C, B, BC, restore);
        assert_promises(&mut world);
        assert_gain(&world, C, 0);
        assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::OutcomeUnknown);
    }
}

#[test]
fn stale_closer_repeats_its_lost_payments_once() {
    for (restarted_node, delay_ms) in combine_cases([A, B], [0, 3, 10, 60, 250, 2000]) {
        let mut world = start_network(&[[A, B]], |_| {});
        world.back_up_disk(A);
        [[A, B], [A, B], [A, B], [B, A]].iter().for_each(|path| assert_route_is_usable(&mut world, path));
        close_from_backup(&mut world, A, B, AB, Restore::Backup);
        world.run_for(delay_ms);
        world.inject_fault(restarted_node, Kill, 0);
        assert_promises(&mut world);
        assert_gain(&world, B, 2);
        assert_eq!(get_totals(&world, B).surplus_msat.0, 0);
    }
}

#[test]
fn paused_peer_requests_its_refund() {
    let mut world = start_network(&[[A, B]], |_| {});
    world.back_up_disk(A);
    assert_route_is_usable(&mut world, &[A, B]);
    let outage_ms = get_dispute_window_ms(&world) + 20_000;
    world.inject_fault(B, Pause, outage_ms);
    restore_disk(&mut world, A, Restore::Backup, 0);
    world.run_for(4000);
    world.close_channel(A, AB, true);
    world.run_for(outage_ms);
    assert_promises(&mut world);
    assert_gain(&world, B, 1);
}

#[test]
fn stale_closer_pays_an_owed_htlc_that_its_backup_lacks() {
    let mut world = start_network(&[[A, B]], |_| {});
    world.back_up_disk(A);
    let invoice = send_held_payment(&mut world, &[A, B], 100);
    drop_messages(&mut world, B, A);
    wait_until(&mut world, |world| get_invoice_status(world, B, &invoice) == InvoiceStatus::Settled);
    close_from_backup(&mut world, A, B, AB, Restore::Backup);
    reconnect_hosts(&mut world, A, B);
    assert_promises(&mut world);
    assert_gain(&world, B, 1);
}

#[test]
fn refund_is_limited_to_what_the_closer_has_signed() {
    for (is_proof_forged, expected_count) in [(false, 1), (true, 0)] {
        let mut world = start_network(&[[A, B]], |_| {});
        world.mark_cheater(B);
        world.back_up_disk(A);
        assert_route_is_usable(&mut world, &[A, B]);
        world.set_interceptor(move |_, envelope| {
            if let Payload::Peer(PeerMessage::RefundRequest(request)) = &mut envelope.payload {
                request.amount = DEPOSIT;
                if is_proof_forged {
                    request.evidence[0].proof.header.body.transferred = DEPOSIT;
                }
            }
            true
        });
        close_from_backup(&mut world, A, B, AB, Restore::Backup);
        world.run_for(10_000);
        assert_late_settles(&world, B, expected_count);
    }
}

#[test]
fn stale_closer_is_refunded_by_a_payee_that_lacks_the_removal() {
    let mut world = start_line_with_registrant(|_| {});
    let invoice = create_swap_invoice(&mut world, B, Wait);
    pay_invoice(&mut world, &[A, B], &invoice, Some(EXPIRY));
    wait_until(&mut world, |world| get_invoice_status(world, B, &invoice) == InvoiceStatus::Accepted);
    world.back_up_disk(A);
    drop_messages(&mut world, A, B);
    cancel_invoice(&mut world, B, invoice.payment_hash);
    wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Failed);
    let outage_ms = get_dispute_window_ms(&world).max(EXPIRY.0 * TICK_MS) + 10_000;
    world.inject_fault(B, Kill, outage_ms);
    register_swap_preimage(&mut world);
    restore_disk(&mut world, A, Restore::Backup, 0);
    world.run_for(4000);
    world.close_channel(A, AB, true);
    reconnect_hosts(&mut world, A, B);
    world.run_for(outage_ms + 10_000);
    assert_eq!(compute_gain(&world, A), 0);
    assert_promises(&mut world);
}

#[test]
fn upfront_fee_is_credited_although_its_payer_misses_the_dispute_window() {
    let mut world = start_line();
    world.allow_long_outages();
    drop_messages(&mut world, A, B);
    send_payment(&mut world, &[A, B, C], Settle, 0);
    world.inject_fault(A, Kill, get_dispute_window_ms(&world) + 1000);
    reconnect_hosts(&mut world, A, B);
    world.close_channel(B, AB, true);
    world.run_for(get_dispute_window_ms(&world) + 10_000);
    assert_promises(&mut world);
    let fee = get_totals(&world, A).upfront_fee_paid_msat;
    assert!(fee.0 > 0);
    assert_eq!((compute_gain(&world, B), get_totals(&world, B).upfront_fee_earned_msat), (fee.0.cast_signed(), fee));
}

/// Starts the route A-B-C. A force-close after a proven loss waits only 60 ticks for the peer.
fn start_line_with_short_stall() -> World {
    let mut world = start_network(&[[A, B], [B, C]], |config| config.switch.max_stall_ticks = Some(60));
    world.allow_long_outages();
    world
}

#[test]
fn stale_closer_passes_a_settle_on_to_its_absent_payee() {
    let restarts = combine_cases([B, C], [0, 3, 10, 60, 250, 2000]);
    for ((restarted_node, delay_ms), restore) in combine_cases(restarts, list_revealed_restores()) {
        let mut world = start_line_with_short_stall();
        world.back_up_disk(B);
        let invoice = send_held_payment(&mut world, &[A, B, C], 100);
        wait_for_decision(&mut world, A, invoice.payment_hash);
        close_from_backup(&mut world, B, C, BC, restore);
        world.run_for(delay_ms);
        world.inject_fault(restarted_node, Kill, 0);
        assert_promises(&mut world);
        assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Settled);
        assert_gain(&world, C, 1);
    }
}

/// C has one proof in which the HTLC is pending, and a later one that settles it.
#[test]
fn absent_payee_cannot_collect_an_htlc_with_two_proofs() {
    for is_pending_proof_first in [true, false] {
        let mut world = start_line_with_short_stall();
        world.mark_cheater(C);
        world.back_up_disk(B);
        let messages = record_messages(&mut world, B, C);
        send_held_payment(&mut world, &[A, B, C], 100);
        let pending_evidence = sign_evidence(&world, C, BC);
        world.run_for(1000);
        let mut evidence = [pending_evidence, sign_evidence(&world, C, BC)];
        if !is_pending_proof_first {
            evidence.reverse();
        }
        let added_htlc = messages.borrow().iter().find_map(|message| match message {
            PeerMessage::Update(update) => Some((update.delta.adds[0].htlc, update.tags[0])),
            _ => None,
        });
        capture_messages(&mut world, |envelope| {
            matches!(envelope.payload, Payload::Peer(PeerMessage::RefundRequest(_)))
        });
        close_from_backup(&mut world, B, C, BC, Restore::Backup);
        for evidence in evidence {
            world.inject_fault(B, Kill, 0);
            world.run_for(2000);
            for message in [
                PeerMessage::RefundRequest(Box::new(RefundRequest { scid: BC, amount: DEPOSIT, evidence })),
                PeerMessage::DetachmentTags { scid: BC, htlcs: vec![added_htlc.unwrap()] },
            ] {
                let peer = world.plan.node_ids[C as usize];
                world.execute_command(B, move |switch| {
                    switch.handle_peer_message(switch.codec().verify(peer, message).unwrap())
                });
                world.run_for(1000);
            }
            assert_late_settles(&world, C, 1);
        }
    }
}

#[test]
fn absent_payer_pays_a_plain_lock_that_the_stale_closer_has_forwarded() {
    for restore in list_revealed_restores() {
        let mut world = start_line_with_short_stall();
        world.back_up_disk(B);
        let invoice = create_swap_invoice(&mut world, C, Wait);
        pay_invoice(&mut world, &[A, B, C], &invoice, Some(EXPIRY));
        wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Accepted);
        world.schedule_action(3000, |world| settle_swap_invoice(world, C));
        close_from_backup(&mut world, B, A, AB, restore);
        assert_promises(&mut world);
        assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Settled);
        assert_gain(&world, C, 1);
    }
}

/// A has no acknowledgement of its add, and decides to pay by the registry's answer before it misses the dispute window.
#[test]
fn absent_payer_repeats_the_settle_of_an_unacknowledged_add() {
    for is_plain in [false, true] {
        let mut world = start_line_with_short_stall();
        world.back_up_disk(B);
        let invoice = if is_plain {
            create_swap_invoice(&mut world, C, Wait)
        } else {
            create_invoice(&mut world, C, build_request(Wait, 0))
        };
        pay_invoice(&mut world, &[A, B, C], &invoice, Some(Tick(200)));
        wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Accepted);
        drop_messages(&mut world, B, A);
        let (payment_hash, preimage) = (invoice.payment_hash, is_plain.then_some(SWAP_PREIMAGE));
        world.execute_command(C, move |switch| switch.settle_invoice(&payment_hash, preimage).unwrap());
        wait_for_status(&mut world, A, payment_hash, PaymentStatus::Settled);
        world.run_for(1000);
        close_from_backup(&mut world, B, A, AB, Restore::Backup);
        reconnect_hosts(&mut world, A, B);
        assert_promises(&mut world);
        assert!(compute_gain(&world, B) > 0);
        assert_gain(&world, C, 1);
    }
}

/// B has seen no fulfill, and books the payout before it learns that its outgoing HTLC is owed.
#[test]
fn paused_forwarder_keeps_the_settle_of_an_htlc_that_the_payout_omits() {
    let mut world = start_line();
    world.allow_long_outages();
    world.back_up_disk(A);
    send_held_payment(&mut world, &[A, B, C], 100);
    drop_messages(&mut world, C, B);
    let outage_ms = get_dispute_window_ms(&world) + 20_000;
    world.inject_fault(B, Pause, outage_ms);
    restore_disk(&mut world, A, Restore::Backup, 0);
    world.run_for(4000);
    world.close_channel(A, AB, true);
    world.run_for(outage_ms);
    reconnect_hosts(&mut world, B, C);
    assert_promises(&mut world);
    assert!(compute_gain(&world, B) > 0);
    assert_gain(&world, C, 1);
}

/// The payout precedes the expiry, so the payee can still register. A retransmits its add unless it `is_acknowledged`.
#[test]
fn stale_closer_holds_an_incoming_htlc_whose_successor_its_payout_can_omit() {
    for (is_acknowledged, partition_ms) in combine_cases([false, true], [0, 15_000]) {
        let mut world = start_network(&[[A, B], [B, C]], |config| {
            (config.switch.max_stall_ticks, config.ledger.dispute_window_ticks) = (Some(60), 100);
        });
        world.allow_long_outages();
        world.back_up_disk(B);
        // C books the payout only after the expiry of its own HTLC.
        send_held_payment(&mut world, &[C, B], 40_000);
        let invoice = create_invoice(&mut world, C, build_request(Wait, 0));
        pay_invoice(&mut world, &[A, B, C], &invoice, Some(EXPIRY));
        world.run_for(20);
        if is_acknowledged {
            wait_for_acknowledgement(&mut world, A, AB);
        }
        world.inject_fault(C, Kill, 20_000);
        world.partition_hosts(A, B, partition_ms);
        restore_disk(&mut world, B, Restore::Backup, 0);
        world.run_for(1000);
        world.close_channel(B, BC, true);
        world.run_for(21_000);
        assert!(is_closed(&world, BC));
        let payment_hash = invoice.payment_hash;
        world.execute_command(C, move |switch| switch.settle_invoice(&payment_hash, None).unwrap());
        assert_promises(&mut world);
        assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Settled);
        assert_gain(&world, C, 1);
    }
}

/// A's settle does not reach B, and C is down beyond the expiry.
#[test]
fn undelivered_settle_of_an_absent_payer_reaches_the_receiver() {
    let mut world = start_line_with_short_stall();
    world.back_up_disk(B);
    let invoice = send_held_payment(&mut world, &[A, B, C], 100);
    drop_messages(&mut world, A, B);
    wait_for_decision(&mut world, A, invoice.payment_hash);
    world.inject_fault(C, Kill, (EXPIRY.0 + 200) * TICK_MS);
    world.partition_hosts(A, LEDGER, 1000);
    world.run_for(100);
    close_from_backup(&mut world, B, A, AB, Restore::Backup);
    reconnect_hosts(&mut world, A, B);
    assert_promises(&mut world);
    assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Settled);
    assert_gain(&world, C, 1);
}
