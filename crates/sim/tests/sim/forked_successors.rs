//! B restores a copy of its files with an undelivered forward, which a power loss has dropped from the original. The
//! original has since forwarded that HTLC on a parallel channel, or refused it.

use sablewire_api::{
    HoldAction::{Fail, Settle},
    InvoiceRequest, InvoiceStatus, PaymentStatus, PeerLimits,
};
use sablewire_proto::{Msat, Scid, invoice::Invoice, wire::PeerMessage};
use sablewire_scenario::FaultAction::{Kill, PowerLoss};
use sablewire_sim::{LEDGER, Payload, Situation, World};

use crate::support::*;

const PARALLEL: Scid = Scid(3);

fn count_outgoing_htlcs(world: &World, scid: Scid) -> usize {
    get_channel(world, B, scid).outgoing.proof.htlcs.len()
}

/// B's backup has the successor on `PARALLEL`, because `BC` was full. C has accepted the one on `BC`, and holds it for 3 s.
fn fork_successor() -> (World, Invoice) {
    let mut scenario = build_scenario(&[[A, B], [B, C], [B, C]]);
    scenario.topology.channels[1].policies[0].max_htlc_count = 1;
    let mut world = start_scenario(&scenario, |_| {});
    let blocking_invoice = send_held_payment(&mut world, &[A, B, C], 30_000);
    let invoice = create_invoice(&mut world, C, build_request(Settle, 3000));
    world.run_for(1000);
    world.back_up_unsynced_write(B);
    pay_invoice(&mut world, &[A, B, C], &invoice, Some(EXPIRY));
    wait_until(&mut world, |world| world.find_switch(B).is_none());
    cancel_invoice(&mut world, C, blocking_invoice.payment_hash);
    wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Accepted);
    assert_eq!(get_channel(&world, C, PARALLEL).incoming.sequence(), 0);
    (world, invoice)
}

/// Restores B's backup, and asserts that it has one HTLC on the channel `scid`.
fn restore_fork(world: &mut World, restore: Restore, scid: Scid) {
    restore_disk(world, B, restore, 0);
    wait_until(world, |world| world.find_switch(B).is_some());
    assert_eq!((world.coverage.get_count(Situation::UnsyncedBackupRestore), count_outgoing_htlcs(world, scid)), (1, 1));
}

#[track_caller]
fn assert_forwarder_gains(mut world: World, invoice: &Invoice) {
    world.run_for(10_000);
    let result = world.drain_and_verify(600_000);
    let gain_msat = compute_gain(&world, B);
    assert!(gain_msat >= 0, "the forwarder's gain_msat is {gain_msat}");
    assert_eq!((result, get_status(&world, A, invoice.payment_hash)), (Ok(()), PaymentStatus::Settled));
}

#[test]
fn successor_on_a_parallel_channel_is_not_paid_twice() {
    for (restore, (is_settled, is_closed_first)) in combine_cases(
        [Restore::Backup, Restore::HiddenRollback],
        [(false, false), (true, false), (false, true), (true, true)],
    ) {
        let (mut world, invoice) = fork_successor();
        if is_closed_first {
            world.close_channel(C, PARALLEL, true);
            wait_until(&mut world, |world| !is_open(world, PARALLEL));
        }
        if is_settled {
            wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Settled);
        }
        restore_fork(&mut world, restore, PARALLEL);
        assert_forwarder_gains(world, &invoice);
    }
}

/// The sender has replaced the refused part, and the receiver has registered the lock of all parts.
#[test]
fn refused_part_is_not_paid_by_the_registration_of_its_replacement() {
    const BD: Scid = Scid(2);
    for is_closed_first in [false, true] {
        let mut scenario = build_scenario(&[[A, B], [B, D], [A, C], [C, D], [A, E], [E, D]]);
        // The first parts avoid E.
        scenario.topology.channels[5].policies[0].base_fee_msat = Msat(3_000_000);
        let mut world = start_scenario(&scenario, |_| {});
        let request = InvoiceRequest { amount_msat: Msat(DEPOSIT.0 / 10 * 11), ..InvoiceRequest::default() };
        let (invoice, peer) = (create_invoice(&mut world, D, request), world.plan.node_ids[D as usize]);
        world.run_for(1000);
        world.back_up_unsynced_write(B);
        world.inject_fault(C, Kill, 500);
        world.set_interceptor(|_, envelope| {
            envelope.source != C || !matches!(envelope.payload, Payload::Peer(PeerMessage::Fulfill { .. }))
        });
        pay_with_retries(&mut world, A, &invoice).unwrap();
        wait_until(&mut world, |world| world.find_switch(B).is_none());
        wait_until(&mut world, |world| world.find_switch(B).is_some());
        let limits = PeerLimits { max_outgoing_htlc_count: Some(0), ..PeerLimits::default() };
        world.execute_command(B, |switch| switch.set_peer_limits(peer, limits));
        wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Settled);
        let coverage = world.compute_coverage();
        assert_eq!([Situation::ReplacedPart, Situation::RegisteredParts].map(|kind| coverage.get_count(kind)), [1, 1]);
        if is_closed_first {
            world.close_channel(D, BD, true);
            wait_until(&mut world, |world| !is_open(world, BD));
        }
        world.partition_hosts(B, D, 1000);
        restore_fork(&mut world, Restore::Backup, BD);
        assert_forwarder_gains(world, &invoice);
    }
}

/// A's backup has an unacknowledged settle and add, and B's proof that spends the settle. B has lost all three.
#[test]
fn updates_that_the_peer_has_spent_are_not_dropped() {
    let mut scenario = build_scenario(&[[A, B], [A, B]]);
    scenario.topology.channels.iter_mut().for_each(|channel| channel.first_balance_msat = Some(channel.capacity_msat));
    let mut world = start_scenario(&scenario, |config| config.is_checked = false);
    world.set_interceptor(|_, envelope| !matches!(envelope.payload, Payload::Peer(PeerMessage::Ack { .. })));
    send_held_payment(&mut world, &[A, B], 100);
    world.back_up_disk(B);
    world.run_for(300);
    send_held_payment(&mut world, &[B, A], 30_000);
    send_held_payment(&mut world, &[A, B], 30_000);
    let channel = get_channel(&world, A, AB);
    assert_eq!((channel.unacknowledged_updates().len(), channel.incoming.proof.htlcs.len()), (2, 1));
    world.back_up_disk(A);
    world.set_interceptor(|_, _| true);
    [A, B].into_iter().for_each(|node| restore_disk(&mut world, node, Restore::Backup, 0));
    wait_until(&mut world, |world| {
        world.find_switch(A).and_then(|switch| switch.find_channel(AB)).is_some_and(|view| view.is_active)
    });
}

/// A's backup has an unacknowledged add. B has forwarded it, and has then lost it.
#[test]
fn add_that_a_stale_peer_has_forwarded_is_not_dropped() {
    for restore in list_restores() {
        let mut world = start_network(&[[A, B], [B, C], [A, B]], |_| {});
        world.back_up_disk(B);
        // Only this proof of B can show A the loss.
        if restore == Restore::HiddenRollback {
            send_payment(&mut world, &[B, A], Fail, 0);
        }
        drop_messages(&mut world, B, A);
        let invoice = send_held_payment(&mut world, &[A, B, C], 10_000);
        assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Accepted);
        assert_eq!(get_channel(&world, A, AB).unacknowledged_updates().len(), 1);
        world.back_up_disk(A);
        world.set_interceptor(|_, _| true);
        world.partition_hosts(A, B, 2000);
        restore_disk(&mut world, A, Restore::Backup, 0);
        restore_disk(&mut world, B, restore, 0);
        wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Settled);
        assert_forwarder_gains(world, &invoice);
    }
}

/// The channel of the delivered successor closes, or the restored forwarder restarts before or after its first session.
#[test]
fn restored_successor_is_not_paid_after_a_close_of_the_other_channel_or_a_restart() {
    let interruptions = combine_cases([None, Some(B), Some(C)], [None, Some(0), Some(3), Some(500)]);
    for ((closer, restart_delay_ms), restore) in
        combine_cases(interruptions, [Restore::Backup, Restore::HiddenRollback])
    {
        let (mut world, invoice) = fork_successor();
        if let Some(closer) = closer {
            world.close_channel(closer, BC, true);
            wait_until(&mut world, |world| !is_open(world, BC));
        }
        restore_fork(&mut world, restore, PARALLEL);
        if let Some(delay_ms) = restart_delay_ms {
            world.run_for(delay_ms);
            world.inject_fault(B, Kill, 0);
        }
        assert_forwarder_gains(world, &invoice);
    }
}

/// A's backup has an undelivered add, and no other process of A has run. B then restores a copy whose unsynced write has it.
#[test]
fn channel_stays_open_after_its_payee_restores_an_add_that_it_had_lost() {
    let restores = [Restore::Backup, Restore::HiddenRollback];
    for ((payer_restore, payee_restore), has_later_payment) in
        combine_cases(combine_cases(restores, restores), [false, true])
    {
        let mut world = start_network(&[[A, B], [A, B]], |_| {});
        let invoice = create_invoice(&mut world, B, build_request(Settle, 30_000));
        world.run_for(1000);
        world.back_up_unsynced_write(B);
        pay_invoice(&mut world, &[A, B], &invoice, Some(EXPIRY));
        wait_until(&mut world, |world| world.find_switch(B).is_none());
        world.back_up_disk(A);
        restore_disk(&mut world, A, payer_restore, 0);
        world.run_for(3000);
        if has_later_payment {
            send_held_payment(&mut world, &[A, B], 30_000);
        }
        world.run_for(1000);
        restore_disk(&mut world, B, payee_restore, 0);
        world.run_for(3000);
        assert!(is_open(&world, AB) && is_open(&world, BC), "{payer_restore:?}, {payee_restore:?}");
        assert_promises(&mut world);
    }
}

/// C reboots. B's first process after the restore has the grant, and is killed before it reaches C.
#[test]
fn missed_grant_is_remembered_across_a_restart() {
    let (mut world, invoice) = fork_successor();
    // C's acceptance becomes durable.
    world.run_for(700);
    world.partition_hosts(B, C, 1500);
    world.inject_fault(C, PowerLoss, 0);
    restore_fork(&mut world, Restore::Backup, PARALLEL);
    world.run_for(1000);
    assert!(world.find_switch(B).unwrap().get_grant().is_some());
    world.inject_fault(B, Kill, 0);
    assert_forwarder_gains(world, &invoice);
}

/// The checker has two records of one onion, of which C has stored, forwarded and been paid only one.
#[test]
fn dropped_add_need_not_pay_for_the_forward_of_its_delivered_copy() {
    let mut scenario = build_scenario(&[[A, B], [B, C], [B, C], [C, D]]);
    scenario.topology.channels[1].policies[0].max_htlc_count = 1;
    let mut world = start_scenario(&scenario, |_| {});
    let blocking_invoice = send_held_payment(&mut world, &[A, B, C], 30_000);
    let invoice = create_invoice(&mut world, D, build_request(Settle, 3000));
    world.run_for(1000);
    world.back_up_unsynced_write(B);
    pay_invoice(&mut world, &[A, B, C, D], &invoice, Some(EXPIRY));
    wait_until(&mut world, |world| world.find_switch(B).is_none());
    cancel_invoice(&mut world, C, blocking_invoice.payment_hash);
    wait_until(&mut world, |world| get_invoice_status(world, D, &invoice) == InvoiceStatus::Settled);
    restore_fork(&mut world, Restore::Backup, PARALLEL);
    assert_forwarder_gains(world, &invoice);
}

/// B has forwarded A's unacknowledged add, and returns to a disk snapshot that neither the ledger nor A can detect.
fn roll_back_forwarding_payee(has_payer_restarted: bool) -> (World, Invoice) {
    let mut world = start_network(&[[A, B], [B, C], [A, B]], |_| {});
    world.run_for(3000);
    world.back_up_disk(B);
    world.partition_hosts(B, LEDGER, 1000);
    drop_messages(&mut world, B, A);
    let invoice = send_held_payment(&mut world, &[A, B, C], 10_000);
    assert_eq!(get_channel(&world, A, AB).unacknowledged_updates().len(), 1);
    world.back_up_disk(A);
    world.set_interceptor(|_, _| true);
    world.partition_hosts(A, B, 3000);
    world.partition_hosts(B, C, 6000);
    restore_disk(&mut world, B, Restore::HiddenRollback, 0);
    if has_payer_restarted {
        world.inject_fault(A, Kill, 0);
        world.run_for(1000);
    }
    restore_disk(&mut world, A, Restore::Backup, 0);
    wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Settled);
    (world, invoice)
}

#[test]
fn add_that_a_rolled_back_peer_has_forwarded_is_not_dropped() {
    let (world, invoice) = roll_back_forwarding_payee(false);
    assert_forwarder_gains(world, &invoice);
}

#[test]
#[should_panic(expected = "K25:")]
fn add_that_a_rolled_back_peer_has_forwarded_is_not_dropped_after_a_missed_grant() {
    let (mut world, _) = roll_back_forwarding_payee(true);
    world.run_for(10_000);
    _ = world.drain_and_verify(600_000);
    let gain_msat = compute_gain(&world, B);
    assert!(gain_msat >= 0, "K25: the forwarder's gain_msat is {gain_msat}");
}

/// B's backup has the successor on `PARALLEL`. B resumes from earlier memory without a new grant, and uses `BC`.
fn restore_successor_after_a_memory_snapshot(has_peer_rebooted: bool) -> i64 {
    let mut scenario = build_scenario(&[[A, B], [B, C], [B, C]]);
    scenario.topology.channels[1].policies[0].max_htlc_count = 1;
    let mut world = start_scenario(&scenario, |config| config.snapshot_nodes = vec![B]);
    let blocking_invoice = send_held_payment(&mut world, &[A, B, C], 30_000);
    let invoice = create_invoice(&mut world, C, build_request(Settle, 3000));
    world.run_for(3000);
    let snapshot_index = world.back_up_disk(B);
    world.set_interceptor(|_, envelope| envelope.source != B);
    pay_invoice(&mut world, &[A, B, C], &invoice, Some(EXPIRY));
    wait_until(&mut world, |world| count_outgoing_htlcs(world, PARALLEL) == 1);
    world.run_for(50);
    let backup_index = world.back_up_disk(B);
    world.partition_hosts(A, B, 1000);
    world.resume_from_backup(B, snapshot_index, 50);
    world.set_interceptor(|_, _| true);
    cancel_invoice(&mut world, C, blocking_invoice.payment_hash);
    wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Accepted);
    assert_eq!(get_channel(&world, C, PARALLEL).incoming.sequence(), 0);
    // C's acceptance becomes durable.
    world.run_for(700);
    if has_peer_rebooted {
        world.inject_fault(C, PowerLoss, 0);
    }
    world.restore_backup(B, backup_index, 0);
    world.run_for(10_000);
    let result = world.drain_and_verify(600_000);
    assert!(has_peer_rebooted || result.is_ok(), "{result:?}");
    compute_gain(&world, B)
}

#[test]
fn successor_that_a_memory_snapshot_lacks_is_not_paid_twice() {
    let gain_msat = restore_successor_after_a_memory_snapshot(false);
    assert!(gain_msat >= 0, "the forwarder's gain_msat is {gain_msat}");
}

#[test]
#[should_panic(expected = "K25:")]
fn successor_that_a_memory_snapshot_lacks_is_not_paid_twice_to_a_rebooted_peer() {
    let gain_msat = restore_successor_after_a_memory_snapshot(true);
    assert!(gain_msat >= 0, "K25: the forwarder's gain_msat is {gain_msat}");
}
