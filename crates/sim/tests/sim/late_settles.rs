//! Settles that reach their payee only through the ledger.

use std::{cell::Cell, rc::Rc};

use sablewire_api::{
    HoldAction::{Settle, Wait},
    InvoiceStatus, PaymentStatus,
};
use sablewire_proto::{
    Msat, PaymentHash, Scid,
    graph::ChannelPolicy,
    invoice::Invoice,
    ledger::{LedgerRequest, Operation},
    wire::PeerMessage,
};
use sablewire_scenario::FaultAction::{EmptyDisk, Kill, PowerLoss, StaleDisk};
use sablewire_sim::{LEDGER, Payload, World, campaign::cheater::register_preimages};
use sablewire_switch::Alert;

use crate::support::*;

/// A pays `COUNT` HTLCs after B has frozen the channel to C, and nobody can register before they expire.
fn start_late_settles<const COUNT: usize>(world: &mut World) -> [PaymentHash; COUNT] {
    let payment_hashes = [(); COUNT].map(|()| send_payment(world, &[A, B, C], Settle, 1000));
    world.partition_hosts(C, LEDGER, 200 * TICK_MS);
    world.close_channel(B, BC, true);
    world.run_for(200);
    world.partition_hosts(B, LEDGER, 200 * TICK_MS);
    world.run_for(3000);
    assert!(payment_hashes.iter().all(|payment_hash| get_status(world, A, *payment_hash) == PaymentStatus::Settled));
    payment_hashes
}

#[test]
fn late_settles_survive_a_crash_at_each_write_boundary() {
    let has_crashed = |boundary_count: &u64| {
        let mut world = start_line();
        start_late_settles::<2>(&mut world);
        let fault_count = world.fault_count;
        world.get_disk(B).set_crash_point(Some(*boundary_count));
        assert_promises(&mut world);
        assert_late_settles(&world, C, 2);
        assert_gain(&world, C, 2);
        world.fault_count > fault_count
    };
    assert!((0..).take_while(has_crashed).count() >= 9);
}

/// B signs a settle that C never receives, and is down while C closes the channel with the proof before it.
#[test]
fn payer_that_misses_the_dispute_window_pays_by_a_late_settle() {
    let mut world = start_line();
    let unpaid_invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    let payment_hash = send_payment(&mut world, &[A, B, C], Settle, 100);
    drop_messages(&mut world, B, C);
    world.partition_hosts(C, LEDGER, 200 * TICK_MS);
    wait_until(&mut world, |world| get_channel(world, B, BC).outgoing.proof.htlcs.is_empty());
    wait_for_status(&mut world, A, payment_hash, PaymentStatus::Settled);
    world.allow_long_outages();
    world.inject_fault(B, PowerLoss, get_dispute_window_ms(&world) + 300 * TICK_MS);
    world.close_channel(C, BC, true);
    assert_promises(&mut world);
    assert_eq!(get_balance(&world, C, BC), DEPOSIT);
    assert_late_settles(&world, C, 1);
    assert_eq!(get_totals(&world, C).received_msat, AMOUNT);
    assert_eq!(get_income(&world, B), get_totals(&world, A).success_fee_paid_msat);
    assert_eq!(get_invoice_status(&world, B, &unpaid_invoice), InvoiceStatus::Open);
}

#[test]
fn receiver_that_misses_the_dispute_window_reads_the_settle_from_the_payout() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, B, build_request(Settle, 100));
    pay_invoice(&mut world, &[A, B], &invoice, None);
    drop_messages(&mut world, A, B);
    world.run_for(500);
    world.inject_fault(B, Kill, get_dispute_window_ms(&world) + 1000);
    world.close_channel(A, AB, true);
    assert_promises(&mut world);
    assert_eq!(get_balance(&world, B, AB), DEPOSIT + AMOUNT);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Settled);
}

/// The backup holds the settle and the current state of the closing channel. Only the channel to A is stale.
#[test]
fn late_settle_is_paid_after_a_data_loss_on_another_channel() {
    for restore in list_restores() {
        let mut world = start_line();
        start_late_settles::<1>(&mut world);
        world.back_up_disk(B);
        send_payment(&mut world, &[B, A], Settle, 0);
        restore_disk(&mut world, B, restore, 0);
        // A shows the loss before the ledger states the expiry.
        world.set_interceptor(|_, envelope| {
            !matches!(envelope.payload, Payload::Request(LedgerRequest::QueryRegistry { .. })) || envelope.source != B
        });
        world.run_for(10_000);
        assert!(world.find_switch(B).unwrap().get_info().has_lost_data);
        reconnect_hosts(&mut world, B, LEDGER);
        assert_promises(&mut world);
        assert_late_settles(&world, C, 1);
        assert_gain(&world, C, 1);
    }
}

/// B's final proof reuses the sequence of C's newest release, which no longer names the first HTLC.
#[test]
fn forked_final_proof_does_not_revive_a_released_htlc() {
    for restore in list_restores() {
        let mut world = start_line();
        let invoice = create_swap_invoice(&mut world, C, Wait);
        pay_invoice(&mut world, &[A, B, C], &invoice, None);
        world.run_for(20);
        let second_hash = send_payment(&mut world, &[A, B, C], Wait, 0);
        send_payment(&mut world, &[A, B, C], Settle, 0);
        assert_eq!(get_channel(&world, B, BC).outgoing.proof.htlcs.len(), 3, "the settle is decided and unsigned");
        world.back_up_disk(B);
        for payment_hash in [invoice.payment_hash, second_hash] {
            world.execute_command(C, |switch| switch.cancel_invoice(&payment_hash).unwrap());
            world.run_for(500);
        }
        // Any other payment with this hash can cause the registration.
        register_preimages(&mut world, A, [SWAP_PREIMAGE]);
        restore_disk(&mut world, B, restore, 1000);
        world.close_channel(C, BC, true);
        assert_promises(&mut world);
        assert_eq!(get_balance(&world, B, BC), DEPOSIT - AMOUNT);
        assert_gain(&world, C, 1);
    }
}

/// The registration is late for the outgoing HTLC, and timely for the incoming one that B has released and forgotten.
#[test]
fn forgotten_release_on_a_closing_channel_causes_no_late_settle() {
    for restore in list_restores() {
        for closer in [A, B] {
            let mut world = start_line();
            let invoice = create_swap_invoice(&mut world, C, Wait);
            pay_invoice(&mut world, &[A, B, C], &invoice, None);
            world.run_for(1000);
            world.back_up_disk(B);
            world.close_channel(C, BC, true);
            assert!(
                world.run_until(10_000, |world| get_status(world, A, invoice.payment_hash) == PaymentStatus::Failed)
            );
            register_preimages(&mut world, C, [SWAP_PREIMAGE]);
            if closer == A {
                world.inject_fault(B, Kill, 500);
            }
            world.close_channel(closer, AB, true);
            world.run_for(200);
            restore_disk(&mut world, B, restore, 0);
            assert_promises(&mut world);
            assert_eq!(get_balance(&world, B, BC), DEPOSIT, "closer {closer}");
            assert_gain(&world, C, 0);
        }
    }
}

/// C forgets the fulfill that it relayed and releases the HTLC, which B learns only from the ledger.
#[test]
fn late_settle_overrides_a_release_that_reached_only_the_ledger() {
    let mut world = start_network(&[[A, B], [B, C], [C, D]], |_| {});
    let payment_hash = send_payment(&mut world, &[A, B, C, D], Settle, 100);
    world.partition_hosts(B, LEDGER, 140 * TICK_MS);
    drop_messages(&mut world, A, B);
    wait_for_decision(&mut world, A, payment_hash);
    world.inject_fault(C, Kill, 0);
    world.inject_fault(D, Kill, 200 * TICK_MS);
    world.run_for(1000);
    world.close_channel(B, BC, true);
    reconnect_hosts(&mut world, A, B);
    assert!(world.run_until(10_000, |world| !get_channel(world, C, BC).incoming.release.body.htlc_ids.is_empty()));
    assert_promises(&mut world);
    assert_eq!(get_totals(&world, D).received_msat, AMOUNT);
}

/// Kills B and C as A decides to pay. Nobody registers if both outages outlast the expiry at tick 160.
fn kill_route_after_fulfill(world: &mut World, [forwarder_outage_ms, receiver_outage_ms]: [u64; 2]) -> Invoice {
    let invoice = create_invoice(world, C, build_request(Settle, 0));
    pay_invoice(world, &[A, B, C], &invoice, None);
    wait_for_decision(world, A, invoice.payment_hash);
    world.partition_hosts(A, LEDGER, 160 * TICK_MS);
    world.inject_fault(B, Kill, forwarder_outage_ms);
    world.inject_fault(C, Kill, receiver_outage_ms);
    invoice
}

#[track_caller]
fn assert_paid_without_registration(world: &mut World, invoice: &Invoice) {
    assert_promises(world);
    assert_eq!(world.get_ledger_state().registrations().len(), 0);
    assert_eq!(get_invoice_status(world, C, invoice), InvoiceStatus::Settled);
    assert_gain(world, C, 1);
}

#[test]
fn receiver_is_paid_after_an_outage_past_the_expiry_whatever_closes() {
    let close_lists = [&[][..], &[(C, BC)], &[(A, AB)], &[(C, BC), (A, AB)], &[(A, AB), (C, BC)]];
    // B returns during the dispute window, or after it.
    for (closes, forwarder_outage_ms) in combine_cases(close_lists, [15_000, 130_000]) {
        let mut world = start_line();
        let invoice = kill_route_after_fulfill(&mut world, [forwarder_outage_ms + 10_000, 10_000]);
        world.run_for(11_000);
        for &(node, scid) in closes {
            world.close_channel(node, scid, true);
            wait_until(&mut world, |world| !is_open(world, scid));
        }
        assert!(world.find_switch(B).is_none());
        assert_paid_without_registration(&mut world, &invoice);
        assert_eq!(get_income(&world, B), get_totals(&world, A).success_fee_paid_msat);
    }
}

/// B loses its disk before A's settle arrives, after it, or after the expiry.
#[test]
fn receiver_is_paid_although_the_forwarder_loses_its_disk_during_the_outage() {
    for (action, loss_delay_ms) in combine_cases([EmptyDisk, StaleDisk], [0, 1000, 9000]) {
        let mut world = start_line();
        world.run_for(1000);
        world.back_up_disk(B);
        let invoice = kill_route_after_fulfill(&mut world, [0, 10_000]);
        world.run_for(loss_delay_ms);
        assert_eq!(get_balance(&world, B, AB) > DEPOSIT + AMOUNT, loss_delay_ms > 0);
        world.inject_fault(B, action, 0);
        assert_paid_without_registration(&mut world, &invoice);
    }
}

#[test]
fn unfunded_late_settle_is_retried_across_a_restart_until_it_is_funded() {
    let mut world = start_network(&[[A, B], [B, C]], |config| config.switch.max_stall_ticks = Some(100));
    world.allow_long_outages();
    let [sender_id, forwarder_id] = [A, B].map(|node| world.plan.node_ids[node as usize]);
    let amount = world.get_ledger_state().get_account(forwarder_id).balance_msat - AMOUNT;
    world.execute_command(B, |switch| switch.transfer_funds(1, sender_id, amount).unwrap());
    let invoice = kill_route_after_fulfill(&mut world, [10_000; 2]);
    // B detaches its outgoing HTLC before A returns with the settle.
    world.inject_fault(A, Kill, 15_000);
    // The channel cannot take a carrier either.
    world.run_for(11_000);
    let policy = ChannelPolicy { max_in_flight_msat: AMOUNT - Msat(1), ..ChannelPolicy::default() };
    world.execute_command(B, |switch| switch.set_channel_policy(BC, policy)).unwrap().unwrap();
    for _ in 0..2 {
        world.run_for(20_000);
        assert!(matches!(std::mem::take(&mut world.alerts)[..], [(B, Alert::TransactionRejected { .. })]));
        assert_eq!(get_info(&world, B).pending_late_settle_msat, AMOUNT);
        assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Accepted);
        assert_late_settles(&world, C, 0);
        world.inject_fault(B, PowerLoss, 0);
    }
    world.run_for(5000);
    world.execute_command(A, |switch| switch.transfer_funds(1, forwarder_id, amount).unwrap());
    assert_paid_without_registration(&mut world, &invoice);
    assert_late_settles(&world, C, 1);
    assert!(is_open(&world, BC));
}

#[test]
fn late_settle_is_applied_once_across_restores_of_its_payer_and_payee() {
    for (nodes, restore) in combine_cases([[B, C], [C, B]], list_restores()) {
        let mut world = start_line();
        let [payment_hash] = start_late_settles(&mut world);
        nodes.into_iter().for_each(|node| _ = world.back_up_disk(node));
        let submission_count = Rc::new(Cell::new(0));
        let counter = submission_count.clone();
        world.set_interceptor(move |_, envelope| {
            if let Payload::Request(LedgerRequest::Submit(transaction)) = &envelope.payload {
                counter
                    .set(counter.get() + usize::from(matches!(transaction.body.operation, Operation::SettleLate(_))));
            }
            true
        });
        wait_until(&mut world, |world| get_totals(world, C).received_msat == AMOUNT);
        world.run_for(1000);
        for node in nodes {
            restore_disk(&mut world, node, restore, 0);
            world.run_for(5000);
        }
        assert_promises(&mut world);
        assert_eq!(submission_count.get(), 2);
        assert_late_settles(&world, C, 1);
        assert_gain(&world, C, 1);
        assert_eq!((get_totals(&world, C).received_msat, get_income(&world, C)), (AMOUNT, Msat::ZERO));
        assert_eq!(world.find_switch(C).unwrap().find_invoice(&payment_hash).unwrap().status, InvoiceStatus::Settled);
    }
}

/// B closes both channels before any peer has answered. The payout that shows A's settle is too late for the other one.
#[test]
fn settle_that_only_a_payout_shows_is_passed_on_and_disables_no_unpaid_invoice() {
    let mut world = start_line();
    let unpaid_invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    let invoice = kill_route_after_fulfill(&mut world, [10_000; 2]);
    [A, C].into_iter().for_each(|peer| world.partition_hosts(B, peer, 20_000));
    world.run_for(11_000);
    [AB, BC].into_iter().for_each(|scid| world.close_channel(B, scid, true));
    wait_until(&mut world, |world| is_closed(world, AB) && is_closed(world, BC));
    assert_eq!(get_totals(&world, B).settled_forward_count, 0);
    assert_paid_without_registration(&mut world, &invoice);
    assert!(get_balance(&world, B, AB) > DEPOSIT + AMOUNT);
    assert_late_settles(&world, C, 1);
    assert_eq!(get_invoice_status(&world, B, &unpaid_invoice), InvoiceStatus::Open);
}

/// The route A-B-D-B-C crosses B twice. D never pays the second pass, and nobody registers.
#[test]
fn settle_of_an_earlier_pass_does_not_pay_the_orphan_of_a_later_one() {
    let mut world = start_network(&[[A, B], [B, C], [B, D]], |config| config.ledger.dispute_window_ticks = 200);
    world.mark_cheater(D);
    world.set_interceptor(|_, envelope| match &envelope.payload {
        Payload::Request(LedgerRequest::Submit(transaction)) => {
            !matches!(transaction.body.operation, Operation::RegisterPreimages(_))
        }
        Payload::Peer(PeerMessage::Update(update)) => envelope.target != D || update.delta.removals.is_empty(),
        _ => true,
    });
    let payment_hash = send_payment(&mut world, &[A, B, D, B, C], Settle, 0);
    world.run_for(500);
    assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Settled);
    world.inject_fault(D, Kill, 300_000);
    world.inject_fault(B, EmptyDisk, 30_000);
    world.run_for(31_000);
    world.close_channel(B, Scid(3), true);

    wait_until(&mut world, |world| is_closed(world, Scid(3)));
    world.run_for(5000);
    assert_eq!(get_totals(&world, C).received_msat, Msat::ZERO);
}

/// B forgets the fulfill and fails the forward at its expiry. A's settle then arrives in the channel, or through the ledger.
#[test]
fn forward_that_is_settled_after_its_failure_has_one_event() {
    for is_closed_first in [false, true] {
        let mut world = start_line();
        let invoice = create_invoice(&mut world, C, build_request(Settle, 500));
        pay_invoice(&mut world, &[A, B, C], &invoice, None);
        world.run_for(100);
        drop_messages(&mut world, A, B);
        wait_for_decision(&mut world, A, invoice.payment_hash);
        let outage_ms = 300 * TICK_MS + if is_closed_first { get_dispute_window_ms(&world) } else { 0 };
        world.allow_long_outages();
        for (node, outage_ms) in [(A, outage_ms), (B, 0), (C, outage_ms)] {
            world.inject_fault(node, sablewire_scenario::FaultAction::PowerLoss, outage_ms);
        }
        reconnect_hosts(&mut world, A, B);
        world.run_for(200 * TICK_MS);
        assert_eq!(get_totals(&world, B).failed_forward_count, 1);
        world.inject_fault(B, sablewire_scenario::FaultAction::Kill, 0);
        world.run_for(1000);
        if is_closed_first {
            world.close_channel(B, AB, true);
        }
        world.run_for(outage_ms);
        assert_promises(&mut world);
        let totals = get_totals(&world, B);
        assert_eq!((totals.settled_forward_count, totals.failed_forward_count), (1, 0));
        world.inject_fault(B, sablewire_scenario::FaultAction::Kill, 0);
        world.run_for(1000);
        let superseded = world.find_switch(B).unwrap().get_superseded_forwards();
        assert_eq!(Vec::from_iter(superseded.iter().map(|(index, event)| (*index, event.index))), [(1, 0)]);
        assert_eq!(totals.received_late_settle_count, u64::from(is_closed_first));
    }
}

#[test]
fn stale_closer_is_refunded_for_a_released_htlc_whose_lock_is_registered() {
    for (path, closer, scid) in [(&[A, B][..], A, AB), (&[A, B, C], B, BC)] {
        let (mut world, receiver) = (start_line_with_registrant(|_| {}), closer + 1);
        let invoice = create_swap_invoice(&mut world, receiver, Wait);
        pay_invoice(&mut world, path, &invoice, Some(EXPIRY));
        wait_until(&mut world, |world| get_invoice_status(world, receiver, &invoice) == InvoiceStatus::Accepted);
        world.back_up_disk(closer);
        cancel_invoice(&mut world, receiver, invoice.payment_hash);
        wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Failed);
        world.run_for(1000);
        let expected_gain = compute_gain(&world, closer);
        // After a proven loss, the force-close of a stale channel waits for `max_stall_ticks`.
        let outage_ms = get_dispute_window_ms(&world) + world.config.switch.get_detach_ticks() * TICK_MS + 10_000;
        world.allow_long_outages();
        world.inject_fault(receiver, Kill, outage_ms);
        register_swap_preimage(&mut world);
        restore_disk(&mut world, closer, Restore::Backup, 0);
        world.run_for(4000);
        world.close_channel(closer, scid, true);
        world.run_for(outage_ms + 10_000);
        assert!(get_balance(&world, closer, scid) <= DEPOSIT - AMOUNT, "the payout lacks the HTLC");
        assert_eq!((compute_gain(&world, closer), count_results(&world, PaymentStatus::Settled)), (expected_gain, 0));
        assert_promises(&mut world);
    }
}

/// No node has an HTLC in a channel or an accepted invoice, and the settle waits at B for the next query of C.
#[test]
fn drain_awaits_the_late_settle_of_a_lost_detachment() {
    let mut world = start_network(&[[A, B], [B, C], [C, D]], |config| config.switch.max_stall_ticks = Some(60));
    world.allow_long_outages();
    let payment_hash = send_payment(&mut world, &[A, B, C, D], Settle, 100);
    wait_for_decision(&mut world, A, payment_hash);
    [B, C, D].into_iter().for_each(|node| world.inject_fault(node, Kill, 12_000));
    world.run_for(10);
    world.inject_fault(A, Kill, 30_000);
    world.run_for(25_000);
    [B, D].into_iter().for_each(|node| world.inject_fault(node, EmptyDisk, 0));
    capture_messages(&mut world, |envelope| {
        matches!(envelope.payload, Payload::Peer(PeerMessage::QueryDetached { .. }))
    });
    wait_for_status(&mut world, A, payment_hash, PaymentStatus::Settled);
    wait_until(&mut world, World::is_drained);
    assert_late_settles(&world, C, 0);
    world.set_interceptor(|_, _| true);
    assert_eq!(world.drain_and_verify(60_000), Ok(()));
    assert_eq!(world.get_ledger_state().late_settles(world.plan.node_ids[C as usize]).len(), 1);
}

/// A is down from its decision to pay until B has detached the HTLC to C. B is then restored from before the payment.
#[test]
fn settle_reaches_an_htlc_that_a_lost_period_has_detached() {
    for (is_settled_before_loss, is_restarted) in combine_cases([false, true], [false, true]) {
        let mut world = start_network(&[[A, B], [B, C]], |config| config.switch.max_stall_ticks = Some(60));
        world.allow_long_outages();
        world.back_up_disk(B);
        let payment_hash = send_payment(&mut world, &[A, B, C], Settle, 100);
        wait_for_decision(&mut world, A, payment_hash);
        [B, C].into_iter().for_each(|node| world.inject_fault(node, Kill, 10_000));
        world.run_for(10);
        world.inject_fault(A, Kill, 20_000);
        world.run_for(19_000);
        assert!(get_channel(&world, B, BC).outgoing.proof.htlcs.is_empty());
        world.inject_fault(C, Kill, 10_000);
        capture_messages(&mut world, |envelope| matches!(envelope.payload, Payload::Request(LedgerRequest::Submit(_))));
        if is_settled_before_loss {
            wait_until(&mut world, |world| get_info(world, B).pending_late_settle_msat == AMOUNT);
        }
        restore_disk(&mut world, B, Restore::Backup, 0);
        capture_messages(&mut world, |envelope| {
            matches!(envelope.payload, Payload::Peer(PeerMessage::QueryDetached { .. }))
        });
        world.run_for(12_000);
        if is_restarted {
            world.inject_fault(B, Kill, 0);
            world.run_for(2000);
        }
        reconnect_hosts(&mut world, B, C);
        world.run_for(3000);
        assert_promises(&mut world);
        assert_late_settles(&world, C, 1);
    }
}

#[test]
fn payee_cannot_present_a_settled_htlc_as_detached() {
    let mut world = start_line();
    let messages = record_messages(&mut world, B, C);
    assert_route_is_usable(&mut world, &[A, B, C]);
    world.run_for(1000);
    world.inject_fault(B, EmptyDisk, 0);
    world.run_for(2000);
    let added_htlc = messages.borrow().iter().find_map(|message| match message {
        PeerMessage::Update(update) => Some((update.delta.adds[0].htlc, update.tags[0])),
        _ => None,
    });
    let (peer, message) =
        (world.plan.node_ids[C as usize], PeerMessage::DetachmentTags { scid: BC, htlcs: vec![added_htlc.unwrap()] });
    world.execute_command(B, |switch| switch.handle_peer_message(switch.codec().verify(peer, message).unwrap()));
    assert_promises(&mut world);
    assert_gain(&world, C, 1);
}
