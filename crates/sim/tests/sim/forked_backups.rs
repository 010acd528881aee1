//! A node that loses its disk twice, so that a backup holds statements which it has since replaced with others.

use sablewire_api::{
    HoldAction::{Fail, Settle, Wait},
    InvoiceStatus, PaymentStatus,
};
use sablewire_proto::{
    HtlcId, Msat, Tick,
    invoice::Invoice,
    ledger::{ChannelStatus, CloseReason, LedgerEvent, LedgerRequest, Operation},
    proof::ProofHeader,
    wire::PeerMessage,
};
use sablewire_scenario::FaultAction::{EmptyDisk, Kill, Pause, StaleDisk};
use sablewire_sim::{Envelope, LEDGER, Payload, World, campaign::cheater::submit_force_close};
use sablewire_store::{Segment, Storage};

use crate::support::*;

fn erase_disk_of_a(world: &mut World) {
    world.set_interceptor(|_, _| true);
    world.inject_fault(A, EmptyDisk, 0);
    world.run_for(1000);
}

/// A backs up `add_count` undelivered adds that expire at tick 60, and loses its disk. Returns the backup's header.
fn start_fork(add_count: usize) -> (World, ProofHeader) {
    let mut world = start_line();
    drop_messages(&mut world, A, B);
    for _ in 0..add_count {
        let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
        pay_invoice(&mut world, &[A, B], &invoice, Some(Tick(60)));
    }
    let forked_header = get_header(&world, A, AB);
    world.back_up_disk(A);
    erase_disk_of_a(&mut world);
    assert_eq!((forked_header.sequence, get_header(&world, A, AB).sequence), (add_count as u64, 0));
    (world, forked_header)
}

/// Returns A's proof in the first `Reestablish` of `messages`.
fn get_first_shown_header(messages: &[PeerMessage]) -> ProofHeader {
    let find_header = |message: &PeerMessage| match message {
        PeerMessage::Reestablish(message) => Some(message.evidence[0].proof.header.body),
        _ => None,
    };
    messages.iter().find_map(find_header).unwrap()
}

/// Asserts that A has paid B once, and that their channel still works.
#[track_caller]
fn assert_one_payment(mut world: World) {
    assert_promises(&mut world);
    assert_gain(&world, B, 1);
    assert_route_is_usable(&mut world, &[A, B]);
}

#[test]
fn update_in_transit_supersedes_a_forked_backup() {
    let (mut world, forked_header) = start_fork(1);
    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    world.inject_fault(B, Pause, 1000);
    pay_invoice(&mut world, &[A, B], &invoice, None);
    let header = get_header(&world, A, AB);
    world.run_for(20);
    world.inject_fault(A, StaleDisk, 0);
    world.run_for(500);
    assert_eq!((get_header(&world, A, AB), get_channel(&world, B, AB).incoming.sequence()), (forked_header, 0));
    wait_until(&mut world, |world| get_header(world, A, AB) == header);
    assert_one_payment(world);
}

#[test]
fn reestablish_may_show_a_forked_proof_in_the_cycle_of_its_rebuild() {
    let (mut world, forked_header) = start_fork(1);
    send_held_payment(&mut world, &[A, B], 3000);
    let header = get_header(&world, A, AB);
    let payloads = capture_messages(&mut world, |envelope| (envelope.source, envelope.target) == (B, A));
    world.inject_fault(A, StaleDisk, 0);
    world.run_for(1000);
    payloads.borrow_mut().retain(|payload| matches!(payload, Payload::Peer(PeerMessage::Reestablish(_))));
    let Payload::Peer(reestablish) = payloads.borrow()[0].clone() else { panic!("expected a peer message") };
    let (messages, peer) = (record_messages(&mut world, A, B), world.plan.node_ids[B as usize]);
    let grant = world.get_ledger_state().get_grant(&peer).unwrap().clone();
    world.execute_command(A, |switch| {
        switch.handle_peer_connected(peer, &grant).unwrap();
        switch.handle_peer_message(switch.codec().verify(peer, reestablish).unwrap());
    });
    assert_eq!((get_first_shown_header(&messages.borrow()), get_header(&world, A, AB)), (forked_header, header));
    assert_one_payment(world);
}

#[test]
fn peer_does_not_wait_for_a_superseded_proof() {
    let (mut world, forked_header) = start_fork(3);
    send_held_payment(&mut world, &[A, B], 3000);
    let messages = record_messages(&mut world, A, B);
    world.inject_fault(A, StaleDisk, 0);
    world.run_for(1000);
    assert_eq!((get_first_shown_header(&messages.borrow()), get_header(&world, A, AB).sequence), (forked_header, 1));
    assert!(world.find_switch(B).unwrap().find_channel(AB).unwrap().is_active);
    assert_one_payment(world);
}

#[test]
fn registry_answer_is_ignored_for_a_reused_htlc_id() {
    let (mut world, _) = start_fork(1);
    send_held_payment(&mut world, &[A, B], 10_000);
    let expected_htlcs = get_channel(&world, A, AB).outgoing.proof.htlcs;
    let answers =
        capture_messages(&mut world, |envelope| matches!(envelope.payload, Payload::Event(LedgerEvent::Registry(_))));
    world.inject_fault(A, StaleDisk, 0);
    world.partition_hosts(A, B, 3000);
    world.run_for(4000);
    assert_eq!(get_channel(&world, A, AB).outgoing.proof.htlcs, expected_htlcs);
    let answers = answers.take();
    let [Payload::Event(LedgerEvent::Registry(answer)), ..] = &answers[..] else { panic!("expected an answer") };
    assert_eq!((expected_htlcs[0].id, answer.statement.as_ref().unwrap().body.locks[0].expiry), (HtlcId(0), Tick(60)));
    world.set_interceptor(|_, _| true);
    answers.into_iter().for_each(|answer| world.inject_payload(LEDGER, A, answer));
    world.run_for(1000);
    assert_eq!(get_channel(&world, A, AB).outgoing.proof.htlcs, expected_htlcs);
    assert_one_payment(world);
}

/// D and E pay equal invoices through A. Each is paused while its reservation returns.
#[test]
fn another_attempt_may_have_the_header_of_a_lost_update() {
    let (hub, receiver) = (E + 1, E + 2);
    let mut world = start_network(&[[A, B], [B, C], [B, receiver], [hub, A], [D, hub], [E, hub]], |_| {});
    for (sender, receiver, pause_ms) in [(D, C, 1000), (E, receiver, 2500)] {
        let invoice = create_swap_invoice(&mut world, receiver, Wait);
        pay_invoice(&mut world, &[sender, hub, A, B, receiver], &invoice, Some(Tick(100)));
        let add_count = get_totals(&world, hub).incoming_add_count;
        wait_until(&mut world, |world| get_totals(world, hub).incoming_add_count > add_count);
        world.inject_fault(sender, sablewire_scenario::FaultAction::Pause, pause_ms);
    }
    world.run_for(900);
    drop_messages(&mut world, A, B);
    let wait_for_update = |world: &mut World| {
        wait_until(world, |world| !get_channel(world, A, AB).outgoing.proof.htlcs.is_empty());
        get_channel(world, A, AB).unacknowledged_updates().iter().next_back().unwrap().clone()
    };
    let lost_update = wait_for_update(&mut world);
    erase_disk_of_a(&mut world);
    let update = wait_for_update(&mut world);
    assert_eq!(update.delta.header, lost_update.delta.header);
    assert_ne!(update.routing, lost_update.routing);
    world.run_for(20);
    settle_swap_invoice(&mut world, receiver);
    assert_promises(&mut world);
    assert_eq!(get_status(&world, E, SWAP_PREIMAGE.compute_hash()), PaymentStatus::Settled);
    assert_gain(&world, receiver, 1);
}

/// A forwarder must answer before the expiry, but a receiver may hold until then.
#[test]
fn held_htlc_may_reuse_the_id_and_expiry_of_a_lost_forward() {
    let mut world = start_line();
    drop_messages(&mut world, A, B);
    send_payment(&mut world, &[A, B, C], Settle, 0);
    let lost_htlc = get_channel(&world, A, AB).outgoing.proof.htlcs[0];
    erase_disk_of_a(&mut world);
    let invoice = send_unanswered_payment(&mut world, lost_htlc.lock.expiry);
    let htlc = get_channel(&world, B, AB).incoming.proof.htlcs[0];
    assert_eq!((htlc.id, htlc.lock.expiry), (lost_htlc.id, lost_htlc.lock.expiry));
    assert_promises(&mut world);
    assert_result(&world, A, invoice.payment_hash, PaymentStatus::Failed, "expired");
}

fn send_unanswered_payment(world: &mut World, expiry: Tick) -> Invoice {
    let invoice = create_invoice(world, B, build_request(Wait, 0));
    pay_invoice(world, &[A, B], &invoice, Some(expiry));
    world.run_for(20);
    invoice
}

/// Only the proof with the forward pays an upfront fee.
#[test]
fn ledger_keeps_the_first_of_two_final_proofs() {
    for paths in [[&[A, B][..], &[A, B, C]], [&[A, B, C], &[A, B]]] {
        let mut world = start_line();
        let evidence = paths.map(|path| {
            erase_disk_of_a(&mut world);
            drop_messages(&mut world, A, B);
            send_payment(&mut world, path, Settle, 0);
            sign_evidence(&world, A, AB)
        });
        let [second_header, first_header] = evidence.each_ref().map(|evidence| evidence[0].proof.header.body);
        assert_eq!(first_header.sequence, second_header.sequence);
        assert_ne!(first_header.transferred, second_header.transferred);
        world.close_channel(A, AB, true);
        wait_until(&mut world, |world| !is_open(world, AB));
        submit_force_close(&mut world, A, evidence[0].clone());
        assert_promises(&mut world);
        assert_eq!(get_balance(&world, B, AB), DEPOSIT + first_header.transferred);
    }
}

fn reveals_opening(envelope: &Envelope) -> bool {
    match &envelope.payload {
        Payload::Request(LedgerRequest::Submit(transaction)) => {
            matches!(transaction.body.operation, Operation::RegisterPreimages(_))
        }
        payload => matches!(payload, Payload::Peer(PeerMessage::Fulfill { .. })),
    }
}

/// A's backup has the undelivered proof 2, which settles HTLC 0. B has proof 3, with that HTLC and those of the two
/// returned invoices. Nobody has registered.
fn fork_before_settle() -> (World, [Invoice; 2]) {
    let mut world = start_line();
    send_held_payment(&mut world, &[A, B], 100);
    drop_messages(&mut world, A, B);
    world.run_for(500);
    let header = get_header(&world, A, AB);
    assert_eq!((header.sequence, header.transferred), (2, AMOUNT));
    world.back_up_disk(A);
    capture_messages(&mut world, reveals_opening);
    world.inject_fault(A, EmptyDisk, 0);
    world.run_for(1000);
    let invoices = [(); 2].map(|()| send_unanswered_payment(&mut world, EXPIRY));
    let proof = get_channel(&world, B, AB).incoming.proof;
    assert_eq!((proof.header.body.sequence, proof.header.body.transferred, proof.htlcs.len()), (3, Msat::ZERO, 3));
    (world, invoices)
}

#[test]
fn stale_final_proof_that_settles_more_than_a_later_one_is_paid() {
    let (mut world, _) = fork_before_settle();
    world.inject_fault(A, StaleDisk, 1000);
    world.close_channel(B, AB, true);
    assert_promises(&mut world);
    assert_eq!(world.get_ledger_state().registrations().len(), 0);
    assert_eq!(get_balance(&world, B, AB), DEPOSIT);
    assert_late_settles(&world, B, 1);
    assert_gain(&world, B, 1);
}

#[test]
fn abandoned_removal_causes_no_force_close() {
    let (mut world, invoices) = fork_before_settle();
    let header = get_header(&world, A, AB);
    world.inject_fault(A, StaleDisk, 0);
    world.run_for(1000);
    // A adopts the other proof, and signs the settle again in the next one.
    let ProofHeader { sequence, transferred, next_htlc_id, .. } = get_header(&world, A, AB);
    assert_eq!((sequence, transferred, next_htlc_id), (header.sequence + 1, AMOUNT, header.next_htlc_id));
    invoices.iter().for_each(|invoice| cancel_invoice(&mut world, B, invoice.payment_hash));
    world.run_for(20);
    assert_eq!(get_channel(&world, A, AB).outgoing.release.body.htlc_ids, [HtlcId(1), HtlcId(2)]);
    [A, LEDGER].into_iter().for_each(|host| reconnect_hosts(&mut world, B, host));
    assert_one_payment(world);
}

/// Two forks of B's disk release different HTLCs at one sequence, and only the second release is delivered.
#[test]
fn delivered_release_supersedes_a_forked_backup() {
    let mut world = start_network(&[[A, B]], |config| config.switch.settle_delay_ms = 2000);
    let invoices = [(); 2].map(|()| send_unanswered_payment(&mut world, EXPIRY));
    let common_contents = world.get_disk(B).get_contents();
    drop_messages(&mut world, B, A);
    cancel_invoice(&mut world, B, invoices[0].payment_hash);
    let forked_release = get_channel(&world, B, AB).incoming.release.body;
    world.back_up_disk(B);

    world.inject_fault(B, StaleDisk, 0);
    let mut disk = world.get_disk(B).clone();
    for (segment, content) in [Segment::Even, Segment::Odd].into_iter().zip(common_contents.iter()) {
        disk.truncate_segment(segment, 0).unwrap();
        disk.write_at(segment, 0, content).unwrap();
    }
    reconnect_hosts(&mut world, A, B);
    world.run_for(1000);
    cancel_invoice(&mut world, B, invoices[1].payment_hash);
    world.run_for(20);
    let release = get_channel(&world, A, AB).outgoing.release.body;
    assert_eq!(release.rank(), forked_release.rank());
    assert_ne!(release.htlc_ids, forked_release.htlc_ids);

    world.inject_fault(B, StaleDisk, 0);
    assert_promises(&mut world);
    assert_eq!(count_results(&world, PaymentStatus::Failed), 2);
    assert_route_is_usable(&mut world, &[A, B]);
}

/// B's backup holds an undelivered settle. The empty B signs another proof with its sequence, and never reaches A.
#[test]
fn settle_of_a_superseded_proof_is_signed_again() {
    let mut world = start_line();
    capture_messages(&mut world, |envelope| {
        matches!(&envelope.payload, Payload::Peer(PeerMessage::Update(update)) if envelope.target == C && !update.delta.removals.is_empty())
            || matches!(envelope.payload, Payload::Request(LedgerRequest::Submit(_)))
    });
    send_payment(&mut world, &[A, B, C], Settle, 0);
    world.run_for(1000);
    world.back_up_disk(B);
    world.partition_hosts(A, B, 20_000);
    world.inject_fault(B, EmptyDisk, 0);
    world.run_for(1000);
    send_payment(&mut world, &[B, C], Wait, 0);
    world.inject_fault(B, StaleDisk, 60_000);
    world.run_for(59_000);
    reconnect_hosts(&mut world, C, LEDGER);
    assert_promises(&mut world);
    assert_eq!(get_totals(&world, C).received_msat, AMOUNT);
}

#[test]
fn undelivered_adds_are_dropped_if_the_peer_has_agreed_to_close() {
    for add_count in [1, 2] {
        let (mut world, _) = start_fork(add_count);
        let agreements = capture_messages(&mut world, |envelope| {
            matches!(&envelope.payload, Payload::Request(LedgerRequest::Submit(transaction))
                if matches!(transaction.body.operation, Operation::CooperativeClose { .. }))
        });
        world.close_channel(A, AB, false);
        wait_until(&mut world, |_| !agreements.borrow().is_empty());
        world.run_for(100);
        restore_disk(&mut world, A, Restore::Backup, 0);
        world.run_for(2000);
        reconnect_hosts(&mut world, B, LEDGER);
        assert_promises(&mut world);
        let status = world.get_ledger_state().get_channel(AB).unwrap().status;
        assert!(matches!(status, ChannelStatus::Closed { reason: CloseReason::Cooperative, .. }), "{status:?}");
        assert_gain(&world, A, 0);
    }
}

/// B withholds A's proofs or releases from A's rebuild, and shows them later, one at a time.
#[test]
fn signature_from_before_a_rebuild_shows_no_new_loss() {
    for ((path, action), is_restarted) in combine_cases([([A, B], Settle), ([B, A], Fail)], [false, true]) {
        let mut world = start_network(&[[A, B]], |config| config.is_checked = false);
        world.back_up_disk(B);
        let backup_indices = [(); 5].map(|()| {
            send_payment(&mut world, &path, action, 0);
            world.run_for(1000);
            world.back_up_disk(B)
        });
        world.inject_fault(A, EmptyDisk, 0);
        world.restore_backup(B, 0, 0);
        for index in backup_indices {
            world.run_for(3000);
            let invoice = create_invoice(&mut world, A, build_request(Settle, 0));
            if is_restarted {
                world.inject_fault(A, Kill, 0);
            }
            world.restore_backup(B, index, 0);
            world.run_for(3000);
            assert_eq!(get_invoice_status(&world, A, &invoice), InvoiceStatus::Open);
        }
        assert_route_is_usable(&mut world, &[A, B]);
    }
}

#[test]
fn signature_from_after_a_rebuild_shows_a_rollback() {
    for (path, action) in [([A, B], Settle), ([B, A], Fail)] {
        let mut world = start_line();
        assert_route_is_usable(&mut world, &[A, B]);
        erase_disk_of_a(&mut world);
        let invoice = create_invoice(&mut world, A, build_request(Settle, 0));
        world.back_up_disk(A);
        send_payment(&mut world, &path, action, 0);
        world.run_for(1000);
        world.inject_fault(B, Kill, 0);
        restore_disk(&mut world, A, Restore::HiddenRollback, 0);
        assert_promises(&mut world);
        assert_eq!(get_invoice_status(&world, A, &invoice), InvoiceStatus::OutcomeUnknown);
    }
}

#[test]
fn recovery_ends_if_a_backup_contradicts_a_restarted_channel() {
    let later_payments = combine_cases([1, 3, 10], [Fail, Settle]);
    for ((later_count, later_action), has_hold) in combine_cases(later_payments, [false, true]) {
        let mut world = start_network(&[[A, B]], |config| config.is_checked = false);
        for path in [[A, B], [B, A]].repeat(3) {
            assert_route_is_usable(&mut world, &path);
        }
        if has_hold {
            send_held_payment(&mut world, &[A, B], 30_000);
        }
        world.run_for(1000);
        world.back_up_disk(B);
        [A, B].into_iter().for_each(|node| world.inject_fault(node, EmptyDisk, 0));
        world.run_for(20_000);
        let send_payments = |world: &mut World, count, action| {
            for path in [[A, B], [B, A]].repeat(count) {
                send_payment(world, &path, action, 0);
                world.run_for(500);
            }
        };
        send_payments(&mut world, later_count, later_action);
        restore_disk(&mut world, B, Restore::Backup, 0);
        world.run_for(60_000);
        // Two histories of equal length differ only at the next update.
        send_payments(&mut world, 1, Settle);
        if is_open(&world, AB) {
            [[A, B], [B, A]].iter().for_each(|path| assert_route_is_usable(&mut world, path));
        }
        wait_until(&mut world, |world| [A, B].iter().all(|node| !get_info(world, *node).is_stale));
    }
}

/// B's backup and A's current proof have the same sequence, and different HTLCs with one id.
#[test]
fn payee_releases_nothing_of_a_proof_that_its_payer_has_replaced() {
    let mut world = start_network(&[[A, B]], |_| {});
    send_held_payment(&mut world, &[A, B], 30_000);
    wait_for_acknowledgement(&mut world, A, AB);
    world.back_up_disk(B);
    world.mark_channel_lost(AB);
    [A, B].into_iter().for_each(|node| world.inject_fault(node, EmptyDisk, 0));
    world.run_for(2000);
    send_held_payment(&mut world, &[A, B], 30_000);
    wait_for_acknowledgement(&mut world, A, AB);
    let messages = record_messages(&mut world, B, A);
    restore_disk(&mut world, B, Restore::Backup, 0);
    world.run_for(2000);
    assert!(!messages.borrow().iter().any(|message| matches!(message, PeerMessage::Release { .. })));
    assert!(!is_open(&world, AB));
}

/// B's proof has the sequence 2, which the abandoned fork reaches or exceeds.
#[test]
fn close_with_an_abandoned_fork_costs_the_absent_peer_nothing() {
    for add_count in [1, 2, 3] {
        let (mut world, _) = start_fork(add_count);
        assert_route_is_usable(&mut world, &[A, B]);
        let outage_ms = get_dispute_window_ms(&world) + 20_000;
        world.inject_fault(B, Kill, outage_ms);
        world.inject_fault(A, StaleDisk, 0);
        world.run_for(1000);
        world.close_channel(A, AB, true);
        world.run_for(outage_ms + 5000);
        assert!(is_closed(&world, AB));
        assert!(compute_gain(&world, B) >= AMOUNT.0.cast_signed(), "add_count {add_count}");
        assert_promises(&mut world);
    }
}

/// The connection ends in the cycle in which B's `Reestablish` verifies the restored channel, and B then submits the agreement.
#[test]
fn close_by_the_agreement_of_a_lost_period_causes_no_restart() {
    let mut world = start_line();
    world.back_up_disk(A);
    capture_messages(&mut world, |envelope| {
        envelope.source == A && matches!(envelope.payload, Payload::Request(LedgerRequest::Submit(_)))
    });
    world.close_channel(A, AB, false);
    world.run_for(100);
    let messages = capture_messages(&mut world, |envelope| {
        (envelope.source, envelope.target) == (B, A) && matches!(envelope.payload, Payload::Peer(_))
    });
    restore_disk(&mut world, A, Restore::Backup, 0);
    world.run_for(1000);
    let invoice = create_invoice(&mut world, A, build_request(Settle, 0));
    let reestablish = messages.take().into_iter().find_map(|payload| match payload {
        Payload::Peer(message @ PeerMessage::Reestablish(_)) => Some(message),
        _ => None,
    });
    let peer = world.plan.node_ids[B as usize];
    world.execute_command(A, move |switch| {
        switch.handle_peer_message(switch.codec().verify(peer, reestablish.unwrap()).unwrap());
        switch.handle_peer_disconnected(peer);
    });
    wait_until(&mut world, |world| is_closed(world, AB));
    reconnect_hosts(&mut world, A, B);
    assert_promises(&mut world);
    assert_eq!(get_invoice_status(&world, A, &invoice), InvoiceStatus::Open);
}
