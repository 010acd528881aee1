//! What a restored node reports while no peer has shown it the loss.

use sablewire_api::{
    ForwardError,
    HoldAction::{Fail, Settle},
    InvoiceStatus, OUTCOME_UNKNOWN, PaymentStatus,
};
use sablewire_proto::{Scid, invoice::Invoice, wire::PeerMessage};
use sablewire_scenario::FaultAction::{Kill, Pause};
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
    for restore in list_revealed_restores() {
        for silence_ms in [2000, 60_000] {
            let (mut world, invoice) = pay_by_retry_after_backup();
            restore_disk(&mut world, A, restore, 0);
            world.partition_hosts(A, D, silence_ms);
            assert_payment_is_unknown(world, &invoice);
        }
    }
}

#[test]
fn paid_retry_is_not_failed_when_the_first_attempt_expires() {
    for restore in list_revealed_restores() {
        let (mut world, invoice) = pay_by_retry_after_backup();
        restore_disk(&mut world, A, restore, 20_000);
        world.close_channel(B, AB, true);
        world.partition_hosts(A, D, 22_000);
        assert_payment_is_unknown(world, &invoice);
    }
}

#[test]
fn paid_retry_is_not_failed_when_its_channel_closed_during_the_outage() {
    for restore in list_restores() {
        let (mut world, invoice) = pay_by_retry_after_backup();
        let outage_ms = get_dispute_window_ms(&world) + 1000;
        restore_disk(&mut world, A, restore, outage_ms);
        world.close_channel(D, AD, true);
        assert_payment_is_unknown(world, &invoice);
    }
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
    for restore in list_revealed_restores() {
        let (mut world, invoice) = settle_hold_after_backup();
        restore_disk(&mut world, B, restore, 20_000);
        world.partition_hosts(A, B, 30_000);
        assert_invoice_may_be_paid(world, &invoice);
    }
}

#[test]
fn paid_hold_is_not_cancelled_on_a_closing_channel() {
    for restore in list_revealed_restores() {
        let (mut world, invoice) = settle_hold_after_backup();
        restore_disk(&mut world, B, restore, 20_000);
        world.close_channel(A, AB, true);
        assert_invoice_may_be_paid(world, &invoice);
    }
}

/// A has no acknowledgement, so it retransmits the add and the settle, and nothing shows the loss.
#[test]
fn invoice_that_a_lost_registration_paid_does_not_stay_open() {
    for restore in list_restores() {
        let mut world = start_network(&[[A, B], [B, C], [D, A]], |_| {});
        let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
        world.back_up_disk(B);
        drop_messages(&mut world, B, A);
        pay_invoice(&mut world, &[D, A, B], &invoice, None);
        world.run_for(10_000);
        assert_eq!(get_status(&world, D, invoice.payment_hash), PaymentStatus::Settled);
        restore_disk(&mut world, B, restore, 0);
        reconnect_hosts(&mut world, A, B);
        assert_invoice_may_be_paid(world, &invoice);
    }
}

#[test]
fn backup_does_not_revive_a_failed_payment() {
    for restore in list_revealed_restores() {
        let mut world = start_line();
        let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
        world.partition_hosts(A, B, 10_000);
        world.run_for(100);
        world.execute_command(A, |switch| switch.send_payment(invoice.clone(), Default::default()).unwrap());
        world.back_up_disk(A);
        world.run_for(7000);
        assert_result(&world, A, invoice.payment_hash, PaymentStatus::Failed, "no_route");
        restore_disk(&mut world, A, restore, 0);
        world.run_for(2000);
        assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Pending);
        assert_promises(&mut world);
        assert_result(&world, A, invoice.payment_hash, PaymentStatus::Pending, OUTCOME_UNKNOWN);
        assert_eq!(get_totals(&world, A).outgoing_add_count, 0);
    }
}

#[test]
fn repeated_payment_of_a_paid_invoice_fails_only_without_a_data_loss() {
    for restore in list_restores() {
        let mut world = start_line();
        let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
        world.back_up_disk(A);
        pay_invoice(&mut world, &[A, B], &invoice, None);
        world.run_for(1000);
        restore_disk(&mut world, A, restore, 0);
        world.run_for(1000);
        for sender in [A, C] {
            pay_invoice(&mut world, &[sender, B], &invoice, None);
        }
        assert_promises(&mut world);
        assert_result(&world, A, invoice.payment_hash, PaymentStatus::Pending, OUTCOME_UNKNOWN);
        assert_result(&world, C, invoice.payment_hash, PaymentStatus::Failed, "invoice_already_paid");
    }
}

#[test]
fn open_invoice_of_a_backup_is_unknown_and_cannot_be_cancelled() {
    for (is_paid, restore) in combine_cases([false, true], list_revealed_restores()) {
        let mut world = start_line();
        let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
        world.back_up_disk(B);
        if is_paid {
            pay_invoice(&mut world, &[A, B], &invoice, None);
        }
        world.run_for(1000);
        world.partition_hosts(A, B, 10_000);
        restore_disk(&mut world, B, restore, 0);
        for _ in 0..2 {
            world.run_for(1000);
            assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::OutcomeUnknown, "{restore:?}");
            world.execute_command(B, |switch| switch.cancel_invoice(&invoice.payment_hash)).unwrap().unwrap_err();
            world.inject_fault(B, Kill, 0);
        }
        assert_promises(&mut world);
        assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::OutcomeUnknown, "is_paid {is_paid}");
    }
}

#[test]
fn repeated_payment_is_unknown_if_the_receiver_has_lost_data_too() {
    for restore in list_restores() {
        let mut world = start_line();
        let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
        world.run_for(1000);
        [A, C].into_iter().for_each(|node| _ = world.back_up_disk(node));
        pay_invoice(&mut world, &[A, B, C], &invoice, None);
        world.run_for(1000);
        [A, C].into_iter().for_each(|node| restore_disk(&mut world, node, restore, 0));
        world.run_for(1000);
        pay_invoice(&mut world, &[A, B, C], &invoice, None);
        pay_invoice(&mut world, &[B, C], &invoice, None);
        assert_promises(&mut world);
        assert_result(&world, A, invoice.payment_hash, PaymentStatus::Pending, OUTCOME_UNKNOWN);
        assert_result(&world, B, invoice.payment_hash, PaymentStatus::Failed, "invoice_outcome_unknown");
    }
}

#[test]
fn forward_that_settled_in_the_lost_period_is_not_listed_as_failed() {
    for restore in list_revealed_restores() {
        for silent_peers in [&[][..], &[A], &[C], &[A, C]] {
            let mut world = start_line();
            send_payment(&mut world, &[A, B, C], Settle, 1000);
            world.back_up_disk(B);
            world.run_for(20_000);
            restore_disk(&mut world, B, restore, 0);
            silent_peers.iter().for_each(|peer| world.partition_hosts(B, *peer, 5000));
            assert_promises(&mut world);
            let totals = get_totals(&world, B);
            assert_eq!((totals.failed_forward_count, totals.refused_forward_count), (0, 0), "{silent_peers:?}");
        }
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
    for restore in list_restores() {
        for backup_step in 0..3 {
            let mut world = start_line();
            world.schedule_action(backup_step * 100 + 50, |world| _ = world.back_up_disk(B));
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
            restore_disk(&mut world, B, restore, 0);
            reconnect_hosts(&mut world, A, B);
            assert_promises(&mut world);
            assert_eq!(get_balance(&world, B, AB), DEPOSIT + AMOUNT, "backup_step {backup_step}");
        }
    }
}

#[test]
fn payment_that_failed_in_the_lost_period_is_not_settled_by_a_registration() {
    for restore in list_restores() {
        let mut world = start_line();
        let invoice = create_swap_invoice(&mut world, B, Fail);
        stage_plain_lock(&mut world, &[A, B], &invoice, None);
        world.back_up_disk(A);
        world.run_for(1000);
        register_preimages(&mut world, C, [SWAP_PREIMAGE]);
        restore_disk(&mut world, A, restore, 10_000);
        world.partition_hosts(A, B, 15_000);
        assert_payment_is_unknown(world, &invoice);
    }
}

/// While nothing has revealed the rollback, A fails a payment that it has paid. B's `Reestablish` then reveals it.
#[test]
fn failure_during_a_hidden_rollback_becomes_unknown_once_that_is_revealed() {
    let mut world = start_line();
    let payment_hash = send_payment(&mut world, &[A, B], Settle, 1000);
    world.back_up_disk(A);
    world.run_for(20_000);
    world.inject_fault(B, Kill, 2000);
    world.discard_disk_tokens(A);
    world.roll_back_disk(A, 0);
    world.run_for(1500);
    assert_result(&world, A, payment_hash, PaymentStatus::Failed, "expired");
    world.inject_fault(A, Kill, 0);
    assert_promises(&mut world);
    assert!(get_info(&world, A).has_lost_data);
    assert_gain(&world, B, 1);
    assert_result(&world, A, payment_hash, PaymentStatus::Pending, OUTCOME_UNKNOWN);
}

/// B has signed nothing since its backup, so only A's list of settles shows that the hold was paid.
#[test]
fn hold_that_expires_during_a_hidden_rollback_is_settled_by_the_peers_list() {
    let mut world = start_line();
    let invoice = send_held_payment(&mut world, &[A, B], 1000);
    world.execute_command(B, |_| ());
    world.back_up_disk(B);
    world.run_for(2000);
    send_held_payment(&mut world, &[A, B], 20_000);
    wait_for_tick(&mut world, EXPIRY);
    world.partition_hosts(A, B, 2000);
    world.discard_disk_tokens(B);
    world.roll_back_disk(B, 0);
    world.run_for(1500);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Cancelled);
    assert_promises(&mut world);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Settled);
}

/// The lost period cancels the hold. The rolled-back B registers it before A can show the release.
#[test]
fn registration_during_a_hidden_rollback_becomes_unknown_once_that_is_revealed() {
    let mut world = start_line();
    let invoice = send_held_payment(&mut world, &[A, B], 2000);
    world.execute_command(B, |_| ());
    world.back_up_disk(B);
    cancel_invoice(&mut world, B, invoice.payment_hash);
    world.run_for(1000);
    world.partition_hosts(A, B, 30_000);
    world.discard_disk_tokens(B);
    world.roll_back_disk(B, 0);
    world.run_for(20_000);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Settled);
    assert_promises(&mut world);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::OutcomeUnknown);
}

/// The backup was taken while the channel was stale, so the second loss is on a channel that is stale already.
#[test]
fn rollback_of_a_stale_disk_extends_the_lost_period() {
    let mut world = start_line();
    send_payment(&mut world, &[A, B], Settle, 0);
    world.back_up_disk(A);
    world.partition_hosts(A, B, 1000);
    restore_disk(&mut world, A, Restore::Backup, 0);
    world.run_for(500);
    world.back_up_disk(A);
    world.run_for(1000);
    let invoice = send_held_payment(&mut world, &[A, B, C], 0);
    world.run_for(1000);
    world.inject_fault(C, Kill, 10_000);
    world.discard_disk_tokens(A);
    world.roll_back_disk(A, 0);
    world.run_for(1000);
    pay_with_retries(&mut world, A, &invoice).unwrap();
    assert_payment_is_unknown(world, &invoice);
}
