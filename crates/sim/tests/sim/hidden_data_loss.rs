//! What a restored node reports while no peer has shown it the loss.

use sablewire_api::{
    CHANNEL_UNCONFIRMED, ForwardError,
    HoldAction::{Fail, Settle},
    InvoiceStatus, OUTCOME_UNKNOWN, PaymentStatus,
};
use sablewire_proto::{Scid, invoice::Invoice, wire::PeerMessage};
use sablewire_scenario::{
    FaultAction::{Kill, Pause, StaleDisk},
    NodeIndex,
};
use sablewire_sim::{LEDGER, Payload, World, campaign::cheater::register_preimages};

use crate::support::*;

/// The first hop of the retry in [`pay_by_retry_after_backup`].
const AD: Scid = Scid(3);

/// A's backup holds a first attempt through B. B refuses it and never receives its removal, so only D can show a loss.
fn pay_by_retry_after_backup() -> (World, Invoice) {
    let mut world =
        start_network(&[[A, B], [B, C], [A, D], [D, 4], [4, C]], |config| config.switch.settle_delay_ms = 0);
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    world.partition_hosts(B, C, 10_000);
    world.run_for(5000);
    world.set_interceptor(|_, envelope| {
        let Payload::Peer(PeerMessage::Update(update)) = &envelope.payload else { return true };
        envelope.target != B || update.delta.removals.is_empty()
    });
    world.inject_fault(B, Pause, 100);
    world.execute_command(A, |switch| switch.send_payment(invoice.clone(), Default::default()).unwrap());
    world.run_for(50);
    world.back_up_disk(A);
    world.run_for(400);
    let view = world.find_switch(A).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap();
    assert_eq!((view.status, view.attempt_count), (PaymentStatus::Settled, 2));
    world.set_interceptor(|_, _| true);
    (world, invoice)
}

#[track_caller]
fn assert_payment_is_unknown(mut world: World, invoice: &Invoice) {
    assert_promises(&mut world);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Pending);
}

#[test]
fn paid_retry_is_not_failed_while_its_peer_is_silent() {
    for silence_ms in [2000, 60_000] {
        let (mut world, invoice) = pay_by_retry_after_backup();
        world.inject_fault(A, StaleDisk, 0);
        world.partition_hosts(A, D, silence_ms);
        assert_payment_is_unknown(world, &invoice);
    }
}

#[test]
fn paid_retry_is_not_failed_when_the_first_attempt_expires() {
    let (mut world, invoice) = pay_by_retry_after_backup();
    world.inject_fault(A, StaleDisk, 20_000);
    world.close_channel(B, AB, true);
    world.partition_hosts(A, D, 22_000);
    assert_payment_is_unknown(world, &invoice);
}

#[test]
fn paid_retry_is_not_failed_when_its_channel_closed_during_the_outage() {
    let (mut world, invoice) = pay_by_retry_after_backup();
    world.inject_fault(A, StaleDisk, get_dispute_window_ms(&world) + 1000);
    world.close_channel(D, AD, true);
    assert_payment_is_unknown(world, &invoice);
}

/// B's backup holds an accepted invoice, which is then paid.
fn settle_hold_after_backup() -> (World, Invoice) {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, B, build_request(Settle, 2000));
    pay_invoice(&mut world, &[A, B], &invoice, None);
    world.run_for(1000);
    world.back_up_disk(B);
    world.run_for(2000);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Settled);
    (world, invoice)
}

#[track_caller]
fn assert_invoice_may_be_paid(mut world: World, invoice: &Invoice) {
    assert_promises(&mut world);
    assert_eq!(get_balance(&world, B, AB), DEPOSIT + AMOUNT);
    let status = get_invoice_status(&world, B, invoice);
    assert!(matches!(status, InvoiceStatus::Settled | InvoiceStatus::OutcomeUnknown), "{status:?}");
}

#[test]
fn paid_hold_is_not_cancelled_while_its_peer_is_silent() {
    let (mut world, invoice) = settle_hold_after_backup();
    world.inject_fault(B, StaleDisk, 20_000);
    world.partition_hosts(A, B, 30_000);
    assert_invoice_may_be_paid(world, &invoice);
}

#[test]
fn paid_hold_is_not_cancelled_on_a_closing_channel() {
    let (mut world, invoice) = settle_hold_after_backup();
    world.inject_fault(B, StaleDisk, 20_000);
    world.close_channel(A, AB, true);
    assert_invoice_may_be_paid(world, &invoice);
}

/// A has no acknowledgement, so it retransmits the add and the settle, and nothing shows the loss.
#[test]
fn invoice_that_a_lost_registration_paid_does_not_stay_open() {
    let mut world = start_network(&[[A, B], [B, C], [D, A]], |_| {});
    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    world.back_up_disk(B);
    drop_messages(&mut world, B, A);
    pay_invoice(&mut world, &[D, A, B], &invoice, None);
    world.run_for(10_000);
    assert_eq!(get_status(&world, D, invoice.payment_hash), PaymentStatus::Settled);
    world.inject_fault(B, StaleDisk, 0);
    reconnect_hosts(&mut world, A, B);
    assert_invoice_may_be_paid(world, &invoice);
}

fn get_result<'a>(world: &'a World, sender: NodeIndex, invoice: &Invoice) -> (PaymentStatus, Option<&'a str>) {
    let view = world.find_switch(sender).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap();
    (view.status, view.failure_reason.as_deref())
}

#[test]
fn backup_does_not_revive_a_failed_payment() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    world.partition_hosts(A, B, 10_000);
    world.run_for(100);
    world.execute_command(A, |switch| switch.send_payment(invoice.clone(), Default::default()).unwrap());
    world.back_up_disk(A);
    world.run_for(2000);
    assert_eq!(get_result(&world, A, &invoice), (PaymentStatus::Failed, Some("no_route")));
    world.inject_fault(A, StaleDisk, 0);
    world.run_for(2000);
    assert_eq!(get_result(&world, A, &invoice), (PaymentStatus::Pending, Some(CHANNEL_UNCONFIRMED)));
    assert_promises(&mut world);
    assert_eq!(get_result(&world, A, &invoice), (PaymentStatus::Failed, Some("node_restarted")));
}

#[test]
fn repeated_payment_of_a_paid_invoice_fails_only_without_a_data_loss() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    world.back_up_disk(A);
    pay_invoice(&mut world, &[A, B], &invoice, None);
    world.run_for(1000);
    world.inject_fault(A, StaleDisk, 0);
    world.run_for(1000);
    for sender in [A, C] {
        pay_invoice(&mut world, &[sender, B], &invoice, None);
    }
    assert_promises(&mut world);
    assert_eq!(get_result(&world, A, &invoice), (PaymentStatus::Pending, Some(OUTCOME_UNKNOWN)));
    assert_eq!(get_result(&world, C, &invoice), (PaymentStatus::Failed, Some("invoice_already_paid")));
}

#[test]
fn open_invoice_of_a_backup_is_unknown_until_every_channel_is_confirmed() {
    for (is_paid, is_cancelled, expected) in [
        (false, false, InvoiceStatus::Open),
        (false, true, InvoiceStatus::Cancelled),
        (true, false, InvoiceStatus::OutcomeUnknown),
        (true, true, InvoiceStatus::OutcomeUnknown),
    ] {
        let mut world = start_line();
        let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
        world.back_up_disk(B);
        if is_paid {
            pay_invoice(&mut world, &[A, B], &invoice, None);
        }
        world.run_for(1000);
        world.partition_hosts(A, B, 10_000);
        world.inject_fault(B, StaleDisk, 0);
        world.run_for(1000);
        if is_cancelled {
            world.execute_command(B, |switch| switch.cancel_invoice(&invoice.payment_hash).unwrap());
        } else {
            world.execute_command(B, |switch| switch.mark_restored());
        }
        world.inject_fault(B, Kill, 0);
        world.run_for(1000);
        assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::OutcomeUnknown);
        assert_promises(&mut world);
        assert_eq!(get_invoice_status(&world, B, &invoice), expected, "is_paid {is_paid}, is_cancelled {is_cancelled}");
    }
}

#[test]
fn repeated_payment_is_unknown_if_the_receiver_has_lost_data_too() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    [A, C].into_iter().for_each(|node| world.back_up_disk(node));
    pay_invoice(&mut world, &[A, B, C], &invoice, None);
    world.run_for(1000);
    [A, C].into_iter().for_each(|node| world.inject_fault(node, StaleDisk, 0));
    world.run_for(1000);
    pay_invoice(&mut world, &[A, B, C], &invoice, None);
    pay_invoice(&mut world, &[B, C], &invoice, None);
    assert_promises(&mut world);
    assert_eq!(get_result(&world, A, &invoice), (PaymentStatus::Pending, Some(OUTCOME_UNKNOWN)));
    assert_eq!(get_result(&world, B, &invoice), (PaymentStatus::Failed, Some("invoice_outcome_unknown")));
}

#[test]
fn forward_that_settled_in_the_lost_period_is_not_listed_as_failed() {
    for silent_peers in [&[][..], &[A], &[C], &[A, C]] {
        let mut world = start_line();
        send_payment(&mut world, &[A, B, C], Settle, 1000);
        world.back_up_disk(B);
        world.run_for(20_000);
        world.inject_fault(B, StaleDisk, 0);
        silent_peers.iter().for_each(|peer| world.partition_hosts(B, *peer, 5000));
        assert_promises(&mut world);
        let totals = get_totals(&world, B);
        assert_eq!((totals.failed_forward_count, totals.refused_forward_count), (0, 0), "{silent_peers:?}");
    }
}

#[test]
fn deferred_add_that_is_never_forwarded_is_listed_as_refused() {
    let mut world = start_line();
    drop_messages(&mut world, A, B);
    send_payment(&mut world, &[A, B, C], Settle, 0);
    world.inject_fault(C, Kill, 30_000);
    world.inject_fault(B, Kill, 0);
    reconnect_hosts(&mut world, A, B);
    assert_promises(&mut world);
    assert_eq!(world.refusals, [(B, ForwardError::PeerUnavailable)]);
    assert_eq!(get_totals(&world, B).failed_forward_count, 0);
}

/// Only the registry knows that B has claimed the HTLC. B's backup holds no invoice, an open one or an accepted one.
#[test]
fn restored_receiver_does_not_release_an_htlc_that_it_has_registered() {
    for backup_step in 0..3 {
        let mut world = start_line();
        world.schedule_action(backup_step * 100 + 50, |world| world.back_up_disk(B));
        drop_messages(&mut world, B, A);
        world.run_for(100);
        let invoice = create_invoice(&mut world, B, build_request(Settle, 1000));
        world.run_for(100);
        pay_invoice(&mut world, &[A, B], &invoice, None);
        world.run_for(20);
        world.execute_command(B, |_| ());
        world.partition_hosts(A, LEDGER, 20_000);
        world.run_for(10_000);
        assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Settled);
        world.inject_fault(B, StaleDisk, 0);
        reconnect_hosts(&mut world, A, B);
        assert_promises(&mut world);
        assert_eq!(get_balance(&world, B, AB), DEPOSIT + AMOUNT, "backup_step {backup_step}");
    }
}

#[test]
fn payment_that_failed_in_the_lost_period_is_not_settled_by_a_registration() {
    let mut world = start_line();
    let invoice = create_swap_invoice(&mut world, B, Fail);
    pay_invoice(&mut world, &[A, B], &invoice, None);
    world.back_up_disk(A);
    world.run_for(1000);
    register_preimages(&mut world, C, [SWAP_PREIMAGE]);
    world.inject_fault(A, StaleDisk, 10_000);
    world.partition_hosts(A, B, 15_000);
    assert_payment_is_unknown(world, &invoice);
}
