//! What a restored node must not repeat from its disk, and must still learn about its lost period.

use sablewire_api::{
    CommandError,
    HoldAction::{Settle, Wait},
    InvoiceStatus, OUTCOME_UNKNOWN, PaymentStatus,
};
use sablewire_proto::{
    Msat, Tick,
    graph::ChannelPolicy,
    proof::{Release, Signed},
    wire::{PeerMessage, RemovalKind},
};
use sablewire_scenario::FaultAction::{EmptyDisk, Kill, Pause, PowerLoss};
use sablewire_sim::{LEDGER, Payload, Situation, campaign::cheater::forge_removal};
use sablewire_switch::Alert;

use crate::support::*;

#[test]
fn copy_does_not_pay_by_a_decision_that_the_original_lost() {
    for (restore, settle_delay_ms) in combine_cases([Restore::Backup, Restore::HiddenRollback], [0, 400]) {
        let mut world = start_network(&[[A, B]], |config| config.switch.settle_delay_ms = settle_delay_ms);
        // On a busy link, a delayed settle is not in the record of its decision.
        send_payment(&mut world, &[A, B], Wait, 0);
        let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
        pay_invoice(&mut world, &[A, B], &invoice, Some(Tick(40)));
        world.back_up_unsynced_write(A);
        wait_until(&mut world, |world| world.count_backups(A) == 1);
        world.inject_fault(B, Kill, 5000);
        wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Failed);
        restore_disk(&mut world, A, restore, 0);
        assert_promises(&mut world);
        assert_result(&world, A, invoice.payment_hash, PaymentStatus::Pending, OUTCOME_UNKNOWN);
        assert_gain(&world, B, 0);
    }
}

#[test]
fn copy_does_not_reveal_a_preimage_that_the_original_lost() {
    let mut world = start_network(&[[A, B]], |_| {});
    let invoice = create_swap_invoice(&mut world, B, Wait);
    pay_invoice(&mut world, &[A, B], &invoice, Some(Tick(40)));
    world.run_for(20);
    world.inject_fault(A, Pause, 5000);
    world.partition_hosts(A, LEDGER, 6000);
    world.back_up_unsynced_write(B);
    assert!(
        world.execute_command(B, |switch| switch.settle_invoice(&invoice.payment_hash, Some(SWAP_PREIMAGE))).is_none()
    );
    world.run_for(3000);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Cancelled);
    world.roll_back_disk(B, 0);
    assert_promises(&mut world);
    assert_gain(&world, B, 0);
}

/// E's registration would make the add of B's backup owed, although another disk of B has released its source.
#[test]
fn abandoned_add_with_a_plain_lock_is_not_sent() {
    let mut world = start_line_with_registrant(|_| {});
    let invoice = create_swap_invoice(&mut world, C, Wait);
    drop_messages(&mut world, B, C);
    pay_invoice(&mut world, &[A, B, C], &invoice, Some(Tick(200)));
    wait_for_acknowledgement(&mut world, A, AB);
    world.back_up_disk(B);
    register_swap_preimage(&mut world);
    restore_disk(&mut world, B, Restore::Backup, 0);
    reconnect_hosts(&mut world, B, C);
    assert_promises(&mut world);
    assert_eq!(get_channel(&world, C, BC).incoming.sequence(), 0);
}

#[test]
fn undelivered_attempt_is_not_settled_by_an_equal_forward_of_the_lost_period() {
    let mut world = start_line();
    let invoice = create_swap_invoice(&mut world, C, Wait);
    world.back_up_unsynced_write(B);
    pay_invoice(&mut world, &[B, C], &invoice, Some(EXPIRY));
    world.run_for(1500);
    pay_invoice(&mut world, &[A, B, C], &invoice, Some(EXPIRY));
    wait_for_acknowledgement(&mut world, A, AB);
    restore_disk(&mut world, B, Restore::Backup, 0);
    world.run_for(1000);
    settle_swap_invoice(&mut world, C);
    assert_promises(&mut world);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Settled);
    assert_result(&world, B, invoice.payment_hash, PaymentStatus::Pending, OUTCOME_UNKNOWN);
}

#[test]
fn forwarder_passes_on_a_late_settle_for_an_htlc_that_its_lost_period_detached() {
    let mut world = start_network(&[[A, B], [B, C]], |config| config.switch.max_stall_ticks = Some(20));
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    pay_invoice(&mut world, &[A, B, C], &invoice, Some(Tick(20)));
    wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Settled);
    world.partition_hosts(A, B, 15_000);
    [B, C].into_iter().for_each(|node| world.inject_fault(node, PowerLoss, 5000));
    world.run_for(10_000);
    assert_eq!(get_channel(&world, C, BC).incoming.proof.htlcs, []);
    world.inject_fault(B, EmptyDisk, 0);
    assert_promises(&mut world);
    assert_late_settles(&world, C, 1);
    assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Settled);
}

#[test]
fn repeated_request_has_an_unknown_outcome_whatever_the_clocks_show() {
    for (node, step_ms) in [(B, 30_000), (A, -30_000)] {
        let mut world = start_network(&[[A, B]], |_| {});
        world.step_wall_clock(node, step_ms);
        let invoice = send_held_payment(&mut world, &[A, B], 0);
        world.run_for(1000);
        world.inject_fault(A, EmptyDisk, 0);
        world.run_for(40_000);
        let new_invoice = create_invoice(&mut world, B, build_request(Settle, 0));
        world.inject_fault(B, Kill, 20_000);
        [&invoice, &new_invoice].into_iter().for_each(|invoice| pay_invoice(&mut world, &[A, B], invoice, None));
        assert_promises(&mut world);
        assert_result(&world, A, invoice.payment_hash, PaymentStatus::Pending, OUTCOME_UNKNOWN);
        assert_eq!(get_status(&world, A, new_invoice.payment_hash), PaymentStatus::Failed);
    }
}

#[test]
fn swap_leg_is_claimed_if_the_channel_of_the_paid_leg_is_closed() {
    for is_forced in [false, true] {
        let mut world = start_line();
        let [incoming_invoice, outgoing_invoice] = [B, C].map(|node| create_swap_invoice(&mut world, node, Wait));
        pay_invoice(&mut world, &[A, B], &incoming_invoice, Some(EXPIRY));
        pay_invoice(&mut world, &[B, C], &outgoing_invoice, Some(Tick(200)));
        world.run_for(20);
        settle_swap_invoice(&mut world, C);
        world.run_for(1000);
        world.close_channel(C, BC, is_forced);
        wait_until(&mut world, |world| !is_open(world, BC));
        world.inject_fault(B, EmptyDisk, 0);
        assert_promises(&mut world);
        assert_eq!(get_status(&world, A, incoming_invoice.payment_hash), PaymentStatus::Settled);
        assert_gain(&world, B, 0);
    }
}

#[test]
fn restored_receiver_does_not_settle_an_earlier_hop_of_a_route_that_returns_to_it() {
    let mut world = start_line();
    let invoice = create_swap_invoice(&mut world, B, Wait);
    world.back_up_disk(B);
    pay_invoice(&mut world, &[A, B, C, B], &invoice, Some(EXPIRY));
    world.run_for(1000);
    world.inject_fault(C, Kill, 3000);
    restore_disk(&mut world, B, Restore::Backup, 0);
    world.run_for(1000);
    let result = world.execute_command(B, |switch| switch.settle_invoice(&invoice.payment_hash, Some(SWAP_PREIMAGE)));
    assert!(matches!(result, Some(Err(CommandError::Conflict(_)))), "{result:?}");
    world.run_for(3000);
    settle_swap_invoice(&mut world, B);
    assert_promises(&mut world);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Settled);
}

#[test]
fn plain_lock_does_not_reach_its_receiver_twice_with_one_amount() {
    let mut world = start_line();
    let policy = ChannelPolicy { base_fee_msat: Msat::ZERO, fee_rate_ppm: 0, ..ChannelPolicy::default() };
    for node in [B, C] {
        world.execute_command(node, |switch| switch.set_channel_policy(BC, policy).unwrap());
    }
    world.run_for(5000);
    let invoice = create_swap_invoice(&mut world, B, Wait);
    pay_invoice(&mut world, &[A, B, C, B], &invoice, None);
    world.run_for(100);
    assert_result(&world, A, invoice.payment_hash, PaymentStatus::Failed, "no_route");
}

#[test]
fn paused_ledger_causes_no_early_force_close() {
    let mut world = start_network(&[[A, B]], |config| config.switch.max_stall_ticks = Some(100));
    drop_messages(&mut world, B, A);
    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    pay_invoice(&mut world, &[A, B], &invoice, Some(Tick(40)));
    wait_until(&mut world, |world| get_invoice_status(world, B, &invoice) == InvoiceStatus::Settled);
    world.inject_fault(LEDGER, Pause, 15_000);
    world.run_for(14_000);
    reconnect_hosts(&mut world, A, B);
    assert_promises(&mut world);
    assert!(is_open(&world, AB));
}

/// A has kept a release from an earlier lost period of B, whose sequence covers any removal.
#[test]
fn withheld_release_does_not_drop_a_forwarded_htlc() {
    let mut world = start_line();
    world.mark_cheater(A);
    world.inject_fault(B, EmptyDisk, 0);
    world.run_for(1000);
    send_held_payment(&mut world, &[A, B, C], 20_000);
    let mut channel = get_channel(&world, A, AB);
    channel.apply_outgoing_update(forge_removal(&world, A, &channel, RemovalKind::Released));
    let release = Release { scid: AB, payer: channel.side, sequence: 2, htlc_ids: Vec::new() };
    channel.outgoing.release = Signed::new(release, &world.get_keyring(B), &world.network_id);
    let evidence = channel.sign_evidence(&world.get_keyring(A), &world.network_id);
    world.set_interceptor(move |_, envelope| {
        if let (A, Payload::Peer(PeerMessage::Reestablish(message))) = (envelope.source, &mut envelope.payload) {
            (message.evidence, message.acknowledged_sequence) = (evidence.clone(), 2);
            message.recent_settles = Some(Vec::new());
        }
        true
    });
    world.partition_hosts(A, B, 0);
    world.run_for(3000);
    assert_eq!(world.coverage.get_count(Situation::RollbackExit), 1);
    assert!(world.alerts.iter().any(|alert| matches!(alert, (B, Alert::StaleDisk { .. }))));
    assert_eq!(get_channel(&world, B, AB).incoming.proof.htlcs.len(), 1);
}
