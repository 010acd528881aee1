//! An invoice whose accepted HTLC has missed its claim deadline takes its sender's retry, and is paid once.

use sablewire_api::{HoldAction::Settle, InvoiceStatus, PaymentOptions, PaymentStatus};
use sablewire_proto::{
    AttemptSecret,
    invoice::Invoice,
    ledger::LedgerRequest,
    lock::{ClaimDeadline, Opening},
    wire::PeerMessage,
};
use sablewire_scenario::FaultAction::{Kill, Pause};
use sablewire_sim::{LEDGER, Payload, Situation, World, campaign::cheater::register_openings};

use crate::{
    deadlines::{pay_with_timeout, wait_for_result},
    payment_flow::start_default_network,
    support::*,
};

const OUTAGE_MS: u64 = 30_000;

/// C accepts an attempt over B, and neither its fulfill nor its claim arrives. The detour leads over D and E.
fn accept_attempt(hold_ms: u64) -> (World, Invoice) {
    let mut world = start_default_network(&[[A, B], [B, C], [A, D], [D, E], [E, C]]);
    let invoice = create_invoice(&mut world, C, build_request(Settle, hold_ms));
    world.partition_hosts(A, D, 1000);
    drop_messages(&mut world, C, B);
    pay_with_timeout(&mut world, A, &invoice, None);
    world.run_for(100);
    assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Accepted);
    world.partition_hosts(B, C, OUTAGE_MS);
    world.set_interceptor(|_, _| true);
    (world, invoice)
}

/// Keeps every node from registering until the deadline of the accepted attempt.
fn miss_deadline(world: &mut World) {
    let deadline = get_lock(world, A, AB).deadline();
    capture_messages(world, |envelope| matches!(envelope.payload, Payload::Request(LedgerRequest::Submit(_))));
    wait_for_tick(world, deadline);
    [B, C].into_iter().for_each(|node| reconnect_hosts(world, node, LEDGER));
}

#[track_caller]
fn assert_paid_once(world: &mut World) {
    assert_promises(world);
    assert_gain(world, C, 1);
}

#[test]
fn retry_replaces_a_fulfilled_htlc_that_its_payer_has_not_removed() {
    let (mut world, invoice) = accept_attempt(0);
    miss_deadline(&mut world);
    assert_eq!(wait_for_result(&mut world).status, PaymentStatus::Settled);
    world.run_for(1000);
    assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Settled);
    assert_eq!(get_channel(&world, C, BC).incoming.proof.htlcs.len(), 1);
    assert_paid_once(&mut world);
}

/// Its lost period may have accepted another retry.
#[test]
fn restored_invoice_takes_no_retry() {
    let (mut world, invoice) = accept_attempt(0);
    world.back_up_disk(C);
    restore_disk(&mut world, C, Restore::Backup, 0);
    miss_deadline(&mut world);
    world.run_for(15_000);
    assert_eq!(get_totals(&world, E).failed_forward_count.min(1), 1);
    assert_ne!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Settled);
    assert_promises(&mut world);
}

#[test]
fn ledger_registers_no_opening_from_its_claim_deadline_on() {
    for (lead_ticks, expected) in [(2, true), (1, false)] {
        let mut world = start_line();
        world.mark_cheater(C);
        let deadline = world.get_ledger_state().tick().saturating_add(lead_ticks);
        let opening = Opening::attempt(SWAP_PREIMAGE, AttemptSecret([1; 16]), ClaimDeadline::new(deadline));
        register_openings(&mut world, C, [opening]);
        world.run_for(1000);
        assert_eq!(world.get_ledger_state().get_registration(&opening.compute_lock_hash()).is_some(), expected);
    }
}

#[test]
fn other_payer_cannot_replace_a_fulfilled_htlc() {
    let (mut world, invoice) = accept_attempt(0);
    world.inject_fault(A, Pause, 15_000);
    miss_deadline(&mut world);
    world.run_for(2000);
    pay_with_timeout(&mut world, E, &invoice, None);
    assert_eq!(wait_for_result(&mut world).failure_reason.as_deref(), Some("invoice_payment_pending"));
    assert_paid_once(&mut world);
}

#[test]
fn restarted_sender_retries_only_after_the_first_htlc_is_removed() {
    let (mut world, _) = accept_attempt(0);
    world.inject_fault(A, Kill, 0);
    world.run_for(100);
    let first_lock = get_lock(&world, A, AB).hash;
    let has_first_htlc =
        |world: &World| get_channel(world, C, BC).incoming.proof.htlcs.iter().any(|htlc| htlc.lock.hash == first_lock);
    assert!(has_first_htlc(&world));
    miss_deadline(&mut world);
    assert_eq!(wait_for_result(&mut world).status, PaymentStatus::Settled);
    // The retry may use the same channel.
    assert!(!has_first_htlc(&world));
    assert_paid_once(&mut world);
}

#[test]
fn missed_deadline_reopens_a_hold_unless_it_is_cancelled() {
    for (is_cancelled, expected) in [(false, InvoiceStatus::Settled), (true, InvoiceStatus::Cancelled)] {
        let (mut world, invoice) = accept_attempt(2000);
        if is_cancelled {
            cancel_invoice(&mut world, C, invoice.payment_hash);
        }
        world.inject_fault(A, Pause, OUTAGE_MS + 5000);
        world.inject_fault(C, Kill, 15_000);
        world.run_for(25_000);
        assert_eq!(get_invoice_status(&world, C, &invoice) == InvoiceStatus::Open, !is_cancelled);
        wait_for_result(&mut world);
        assert_promises(&mut world);
        assert_eq!(get_invoice_status(&world, C, &invoice), expected);
    }
}

#[test]
fn restored_receiver_does_not_reopen_an_invoice_that_a_retry_has_paid() {
    let (mut world, invoice) = accept_attempt(0);
    world.back_up_disk(C);
    miss_deadline(&mut world);
    assert_eq!(wait_for_result(&mut world).status, PaymentStatus::Settled);
    world.run_for(1000);
    world.partition_hosts(E, C, 2 * OUTAGE_MS);
    restore_disk(&mut world, C, Restore::Backup, 0);
    world.run_for(OUTAGE_MS);
    assert_eq!(get_channel(&world, C, BC).incoming.proof.htlcs, []);
    assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::OutcomeUnknown);
    assert_paid_once(&mut world);
}

/// B holds the fulfill of the first attempt, and A has forgotten the retry that paid.
#[test]
fn rolled_back_sender_does_not_pay_an_attempt_that_its_retry_has_replaced() {
    let mut world = start_default_network(&[[A, B], [B, C], [A, D], [D, E], [E, C]]);
    let invoice = create_invoice(&mut world, C, build_request(Settle, 500));
    world.partition_hosts(A, D, 1000);
    pay_with_timeout(&mut world, A, &invoice, None);
    world.run_for(100);
    world.partition_hosts(A, B, OUTAGE_MS);
    world.back_up_disk(A);
    miss_deadline(&mut world);
    assert_eq!(wait_for_result(&mut world).status, PaymentStatus::Settled);
    world.run_for(1000);
    world.partition_hosts(A, D, 2 * OUTAGE_MS);
    // The ledger's statement would otherwise precede the fulfill.
    capture_messages(&mut world, |envelope| {
        envelope.source == A && matches!(envelope.payload, Payload::Request(LedgerRequest::QueryRegistry { .. }))
    });
    restore_disk(&mut world, A, Restore::HiddenRollback, 0);
    world.run_for(OUTAGE_MS);
    assert_eq!(get_header(&world, A, AB).transferred.0 / AMOUNT.0, 0);
    reconnect_hosts(&mut world, A, LEDGER);
    world.run_for(OUTAGE_MS);
    assert_paid_once(&mut world);
}

/// The same for a process whose monotonic clock has missed the deadline. Only its wall clock shows the lost period.
#[test]
fn resumed_sender_does_not_pay_an_attempt_that_its_retry_has_replaced() {
    let mut world = start_network(&[[A, B], [B, C], [A, D], [D, E], [E, C]], |config| {
        (config.ledger.tick_ms, config.snapshot_nodes) = (1000, vec![A]);
    });
    let invoice = create_invoice(&mut world, C, build_request(Settle, 500));
    world.partition_hosts(A, D, 1000);
    let options = PaymentOptions { fee_limit_msat: Some(AMOUNT), ..PaymentOptions::default() };
    let result = world.execute_logged_command(world.get_primary(A), |switch| switch.send_payment(invoice, options));
    result.unwrap().unwrap();
    world.run_for(100);
    world.partition_hosts(A, B, 15_000);
    let (index, partition_end_ms) = (world.back_up_disk(A), world.now_ms() + 15_000);
    miss_deadline(&mut world);
    assert_eq!(wait_for_result(&mut world).status, PaymentStatus::Settled);
    world.run_for(partition_end_ms - world.now_ms() - 500);
    [D, LEDGER].into_iter().for_each(|host| world.partition_hosts(A, host, OUTAGE_MS));
    world.resume_from_backup(A, index, 0);
    assert_eq!(world.coverage.get_count(Situation::MemorySnapshot), 1);
    world.run_for(OUTAGE_MS - 1000);
    assert_eq!(get_header(&world, A, AB).transferred.0 / AMOUNT.0, 0);
    world.run_for(OUTAGE_MS);
    assert_paid_once(&mut world);
}

/// B has forgotten C's payment, and learns of it while it waits for A, which never settles.
#[test]
fn rolled_back_receiver_does_not_reopen_an_invoice_that_another_payer_has_paid() {
    let mut world = start_default_network(&[[A, B], [B, C]]);
    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    let index = world.back_up_disk(B);
    pay_with_timeout(&mut world, C, &invoice, None);
    wait_until(&mut world, |world| get_invoice_status(world, B, &invoice) == InvoiceStatus::Settled);
    world.partition_hosts(B, C, 5000);
    world.discard_disk_tokens(B);
    world.roll_back_to_backup(B, index, 0);
    world.run_for(2000);
    world.set_interceptor(|_, envelope| {
        !matches!(
            envelope.payload,
            Payload::Peer(PeerMessage::Fulfill { .. }) | Payload::Request(LedgerRequest::Submit(_))
        )
    });
    pay_with_timeout(&mut world, A, &invoice, Some(1));
    world.run_for(100);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Accepted);
    world.run_for(OUTAGE_MS);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::OutcomeUnknown);
}

/// C has forgotten its registration, and cannot accept the retransmitted add without the ledger.
#[test]
fn resumed_receiver_does_not_release_an_htlc_that_it_has_registered() {
    let mut world = start_network(&[[A, B], [B, C]], |config| {
        (config.ledger.tick_ms, config.snapshot_nodes) = (1000, vec![C]);
    });
    let view =
        world.execute_logged_command(world.get_primary(C), |switch| switch.create_invoice(build_request(Settle, 0)));
    let (invoice, index) = (view.unwrap().unwrap().invoice, world.back_up_disk(C));
    drop_messages(&mut world, C, B);
    pay_with_timeout(&mut world, A, &invoice, None);
    wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Settled);
    world.set_interceptor(|_, _| true);
    world.partition_hosts(C, LEDGER, OUTAGE_MS);
    world.partition_hosts(B, C, 100);
    world.discard_disk_tokens(C);
    world.resume_from_backup(C, index, 0);
    assert_eq!(world.coverage.get_count(Situation::MemorySnapshot), 1);
    let view = wait_for_result(&mut world);
    assert_eq!((view.status, view.attempt_count), (PaymentStatus::Settled, 1));
    world.run_for(OUTAGE_MS);
    assert_paid_once(&mut world);
}
