//! Deposits into open channels and withdrawals from them.

use sablewire_api::{HoldAction, InvoiceRequest, PaymentStatus};
use sablewire_proto::{
    Msat, Scid,
    ledger::{LedgerRequest, Operation},
    splice::Splice,
    wire::PeerMessage,
};
use sablewire_scenario::{FaultAction, NodeIndex};
use sablewire_sim::{
    LEDGER, Payload, World,
    campaign::cheater::{submit_force_close, submit_operation},
};

use crate::{data_loss_claims::forge_adds, support::*};

fn start_splice(world: &mut World, node: NodeIndex, scid: Scid, amount: Msat, is_withdrawal: bool) -> u64 {
    let (nonce, splice) = (world.now_ms(), Splice { scid, amount, is_withdrawal });
    world.expect_splice(node, nonce, splice);
    world.execute_command(node, |switch| switch.splice_channel(nonce, splice).unwrap());
    world.run_for(10);
    nonce
}

fn is_applied(world: &World, node: NodeIndex, nonce: u64) -> bool {
    world.get_ledger_state().get_splice(world.plan.node_ids[node as usize], nonce).is_some()
}

pub fn complete_splice(world: &mut World, node: NodeIndex, scid: Scid, amount: Msat, is_withdrawal: bool) {
    let nonce = start_splice(world, node, scid, amount, is_withdrawal);
    wait_until(world, |world| is_applied(world, node, nonce));
    world.run_for(10);
}

/// Makes `node` withdraw its whole balance.
pub fn empty_channel(world: &mut World, node: NodeIndex, scid: Scid) {
    world.run_for(500);
    complete_splice(world, node, scid, get_balance(world, node, scid), true);
}

fn assert_payment_fails(world: &mut World, path: &[NodeIndex]) {
    let payment_hash = send_payment(world, path, HoldAction::Settle, 0);
    wait_for_status(world, path[0], payment_hash, PaymentStatus::Failed);
}

/// Takes the next withdrawal from the connection to the ledger.
fn intercept_withdrawal(world: &mut World, node: NodeIndex, scid: Scid, amount: Msat) -> Operation {
    let captured = std::rc::Rc::new(std::cell::RefCell::new(None));
    let slot = captured.clone();
    world.set_interceptor(move |_, envelope| match &envelope.payload {
        Payload::Request(LedgerRequest::Submit(signed))
            if matches!(signed.body.operation, Operation::Withdraw(_)) && slot.borrow().is_none() =>
        {
            slot.replace(Some(signed.body.operation.clone()));
            false
        }
        _ => true,
    });
    start_splice(world, node, scid, amount, true);
    captured.borrow().clone().expect("the peer has consented")
}

#[test]
fn channel_forwards_with_a_pending_htlc_across_a_withdrawal_and_a_deposit() {
    let mut world = start_line();
    let held = send_held_payment(&mut world, &[A, B, C], 3000);
    complete_splice(&mut world, B, BC, DEPOSIT - AMOUNT, true);
    assert_payment_fails(&mut world, &[A, B, C]);
    complete_splice(&mut world, B, BC, AMOUNT + AMOUNT, false);
    assert_route_is_usable(&mut world, &[A, B, C]);
    wait_for_status(&mut world, A, held.payment_hash, PaymentStatus::Settled);
    assert_promises(&mut world);
    assert_eq!(get_channel(&world, C, BC).capacity(), DEPOSIT + Msat(3 * AMOUNT.0));
    assert_eq!(get_totals(&world, B).settled_forward_count, 2);
}

#[test]
fn deposit_is_not_spent_before_the_peer_has_seen_it() {
    let mut world = start_line();
    empty_channel(&mut world, A, AB);
    world.partition_hosts(B, LEDGER, 2000);
    complete_splice(&mut world, A, AB, DEPOSIT, false);
    assert_payment_fails(&mut world, &[A, B]);
    world.run_for(3000);
    assert_route_is_usable(&mut world, &[A, B]);
    assert_promises(&mut world);
}

#[test]
fn both_kinds_of_close_pay_the_balances_after_a_withdrawal_of_received_funds() {
    for is_forced in [false, true] {
        let mut world = start_network(&[[A, B]], |config| config.ledger.dispute_window_ticks = 100);
        assert_route_is_usable(&mut world, &[A, B]);
        empty_channel(&mut world, B, AB);
        complete_splice(&mut world, A, AB, AMOUNT, false);
        world.close_channel(B, AB, is_forced);
        wait_until(&mut world, |world| is_closed(world, AB));
        assert_promises(&mut world);
        assert_eq!([A, B].map(|node| get_balance(&world, node, AB)), [DEPOSIT, Msat::ZERO]);
    }
}

#[test]
fn close_with_a_proof_from_before_a_withdrawal_gains_nothing() {
    let mut world = start_network(&[[A, B]], |config| config.ledger.dispute_window_ticks = 100);
    world.mark_cheater(A);
    let old_evidence = sign_evidence(&world, A, AB);
    assert_route_is_usable(&mut world, &[A, B]);
    empty_channel(&mut world, A, AB);
    submit_force_close(&mut world, A, old_evidence);
    wait_until(&mut world, |world| is_closed(world, AB));
    assert_promises(&mut world);
    assert_gain(&world, B, 1);
}

#[test]
fn restored_end_rebuilds_a_channel_whose_withdrawal_its_disk_lacks() {
    for (node, restore) in combine_cases([A, B], list_restores()) {
        let mut world = start_network(&[[A, B]], |_| {});
        world.run_for(100);
        world.back_up_disk(node);
        assert_route_is_usable(&mut world, &[A, B]);
        empty_channel(&mut world, B, AB);
        restore_disk(&mut world, node, restore, 100);
        assert_promises(&mut world);
        assert!(is_open(&world, AB));
        assert_eq!([A, B].map(|node| get_balance(&world, node, AB)), [DEPOSIT - AMOUNT, Msat::ZERO]);
    }
}

#[test]
fn consent_is_void_after_its_use_its_expiry_or_a_restart_of_its_signer() {
    let withdraw_again: fn(&mut World) = |world| complete_splice(world, A, AB, AMOUNT, true);
    let await_expiry: fn(&mut World) = |world| world.run_for(6000);
    let lose_disk: fn(&mut World) = |world| {
        world.inject_fault(B, FaultAction::EmptyDisk, 0);
        wait_until(world, |world| is_synced(world, B));
    };
    let do_nothing: fn(&mut World) = |_| {};
    for (prepare, expected_msat) in [(withdraw_again, AMOUNT.0), (await_expiry, 0), (lose_disk, 0), (do_nothing, 7)] {
        let mut world = start_network(&[[A, B]], |_| {});
        world.run_for(100);
        let operation = intercept_withdrawal(&mut world, A, AB, Msat(7));
        prepare(&mut world);
        (0..2).for_each(|_| submit_operation(&mut world, A, operation.clone()));
        world.run_for(200);
        assert_eq!(world.get_ledger_state().get_channel(AB).unwrap().splices.withdrawn[0], Msat(expected_msat));
    }
}

#[test]
fn restarted_withdrawer_keeps_the_reservation_until_it_expires() {
    let mut world = start_network(&[[A, B]], |_| {});
    world.run_for(100);
    intercept_withdrawal(&mut world, A, AB, DEPOSIT);
    world.inject_fault(A, FaultAction::EmptyDisk, 0);
    world.run_for(1000);
    assert_payment_fails(&mut world, &[A, B]);
    world.run_for(15_000);
    assert_route_is_usable(&mut world, &[A, B]);
    assert_promises(&mut world);
}

#[test]
fn node_force_closes_a_channel_whose_spent_deposit_the_ledger_has_lost() {
    let mut world = start_network(&[[A, B]], |_| {});
    let record = world.get_ledger_state().get_channel(AB).unwrap().clone();
    complete_splice(&mut world, A, AB, AMOUNT, false);
    let request = sablewire_api::InvoiceRequest { amount_msat: DEPOSIT + AMOUNT, ..Default::default() };
    let invoice = create_invoice(&mut world, B, request);
    pay_invoice(&mut world, &[A, B], &invoice, None);
    wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Settled);
    let view = world.execute_command(A, |switch| {
        switch.handle_ledger_event(sablewire_proto::ledger::LedgerEvent::Channels(vec![record]));
        switch.find_channel(AB).unwrap()
    });
    let view = view.unwrap();
    assert_eq!((view.state, view.local_balance_msat), (sablewire_api::ChannelState::Closing, Msat::ZERO));
}

#[test]
fn withdrawal_that_the_peer_never_answers_frees_its_funds() {
    let mut world = start_network(&[[A, B]], |_| {});
    world.run_for(100);
    world.set_interceptor(|_, envelope| !matches!(envelope.payload, Payload::Peer(PeerMessage::Splice { .. })));
    let nonce = start_splice(&mut world, A, AB, DEPOSIT, true);
    assert_payment_fails(&mut world, &[A, B]);
    world.run_for(15_000);
    assert_route_is_usable(&mut world, &[A, B]);
    assert_promises(&mut world);
    assert!(!is_applied(&world, A, nonce));
    assert_eq!(world.compute_coverage().get_count(sablewire_sim::Situation::RejectedSplice), 1);
}

#[test]
fn node_without_the_ledger_reconnects_a_spliced_channel() {
    let mut world = start_network(&[[A, B]], |_| {});
    world.run_for(100);
    world.partition_hosts(B, sablewire_sim::LEDGER, 8000);
    complete_splice(&mut world, A, AB, AMOUNT, false);
    reconnect_hosts(&mut world, A, B);
    world.run_for(2000);
    let pay_amount = |world: &mut World, amount_msat| {
        let invoice = create_invoice(world, B, InvoiceRequest { amount_msat, ..InvoiceRequest::default() });
        pay_invoice(world, &[A, B], &invoice, None);
        world.run_for(1000);
        world.find_switch(A).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap().status
    };
    assert_eq!(pay_amount(&mut world, DEPOSIT), PaymentStatus::Settled);
    // The deposit is spendable only once B has seen it.
    assert_eq!(pay_amount(&mut world, AMOUNT), PaymentStatus::Failed);
    world.run_for(10_000);
    assert_eq!(pay_amount(&mut world, AMOUNT), PaymentStatus::Settled);
    assert_promises(&mut world);
}

#[test]
fn peer_takes_no_proof_that_spends_a_consented_withdrawal() {
    for (amount, expected) in [(DEPOSIT - Msat(2), true), (DEPOSIT - Msat(1), false)] {
        let mut world = start_network(&[[A, B]], |config| config.is_checked = false);
        world.run_for(100);
        let (nonce, splice) = (1, Splice { scid: AB, amount, is_withdrawal: true });
        capture_messages(&mut world, |envelope| {
            matches!(&envelope.payload, Payload::Request(LedgerRequest::Submit(signed))
                if matches!(signed.body.operation, Operation::Withdraw(_)))
        });
        world.execute_command(A, |switch| switch.splice_channel(nonce, splice).unwrap());
        world.run_for(10);
        // The add and its upfront fee are 1 msat each.
        let update = forge_adds(&world, &get_channel(&world, A, AB), SWAP_PREIMAGE.compute_hash(), 1);
        world.inject_payload(A, B, Payload::Peer(PeerMessage::Update(Box::new(update))));
        assert_eq!(world.run_until(10, |world| get_channel(world, B, AB).incoming.sequence() == 1), expected);
    }
}

/// The process resumes with a request that its lost period has completed. The checker compares each receipt with the ledger.
#[test]
fn resumed_withdrawer_does_not_reject_an_applied_withdrawal() {
    let mut world = start_network(&[[A, B]], |config| config.snapshot_nodes = vec![A]);
    world.run_for(100);
    world.inject_fault(B, FaultAction::Pause, 50);
    let (nonce, splice) = (1, Splice { scid: AB, amount: AMOUNT, is_withdrawal: true });
    world.expect_splice(A, nonce, splice);
    world.execute_logged_command(world.get_primary(A), move |switch| switch.splice_channel(nonce, splice).unwrap());
    world.run_for(10);
    let backup_index = world.back_up_disk(A);
    wait_until(&mut world, |world| is_applied(world, A, nonce));
    world.discard_disk_tokens(A);
    world.resume_from_backup(A, backup_index, 0);
    assert_eq!(world.coverage.get_count(sablewire_sim::Situation::MemorySnapshot), 1);
    world.run_for(15_000);
    assert_promises(&mut world);
}

#[test]
fn node_that_has_forgotten_a_deposit_defers_a_proof_that_spends_it() {
    let mut world = start_network(&[[A, B]], |config| config.snapshot_nodes = vec![B]);
    let request = InvoiceRequest { amount_msat: DEPOSIT + AMOUNT, ..InvoiceRequest::default() };
    let view = world.execute_logged_command(world.get_primary(B), move |switch| switch.create_invoice(request.clone()));
    let invoice = view.unwrap().unwrap().invoice;
    world.run_for(100);
    let index = world.back_up_disk(B);
    complete_splice(&mut world, A, AB, AMOUNT + AMOUNT, false);
    drop_messages(&mut world, A, B);
    pay_invoice(&mut world, &[A, B], &invoice, None);
    world.run_for(10);
    world.set_interceptor(|_, _| true);
    world.partition_hosts(B, LEDGER, 2000);
    world.resume_from_backup(B, index, 0);
    assert_eq!(world.coverage.get_count(sablewire_sim::Situation::MemorySnapshot), 1);
    world.run_for(10_000);
    assert_promises(&mut world);
    assert!(is_open(&world, AB));
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Settled);
}
