//! A node that restarts with its own disk reports, retries and cancels as if it had only paused.

use sablewire_admission::{AdmissionConfig, PolicyKind};
use sablewire_api::{
    ChannelState, ForwardError,
    HoldAction::{Fail, Settle, Wait},
    InvoiceRequest, InvoiceStatus, PaymentStatus,
};
use sablewire_proto::{Msat, PaymentHash, graph::ChannelPolicy, ledger::LedgerEvent};
use sablewire_scenario::FaultAction::{Kill, Pause, PowerLoss};
use sablewire_sim::{LEDGER, Payload, SimulatedDisk, World};
use sablewire_store::Wal;

use crate::support::*;

/// Outlasts every step of these tests.
const DEAD_PEER_OUTAGE_MS: u64 = 60_000;

#[test]
fn dead_peer_withholds_no_result_after_a_restart() {
    for action in [Kill, PowerLoss] {
        let mut world = start_line();
        let invoices = [Settle, Settle, Wait].map(|action| create_invoice(&mut world, B, build_request(action, 0)));
        pay_invoice(&mut world, &[A, B], &invoices[2], None);
        let payment_hash = send_payment(&mut world, &[B, A], Fail, 500);
        world.inject_fault(C, Kill, DEAD_PEER_OUTAGE_MS);
        world.inject_fault(B, action, 0);
        world.run_for(1000);
        pay_invoice(&mut world, &[A, B], &invoices[0], None);
        invoices[1..].iter().for_each(|invoice| cancel_invoice(&mut world, B, invoice.payment_hash));
        world.run_for(500);
        assert_eq!(get_info(&world, B).unconfirmed_channel_count, 1);
        let statuses = invoices.map(|invoice| get_invoice_status(&world, B, &invoice));
        assert_eq!(statuses, [InvoiceStatus::Settled, InvoiceStatus::Cancelled, InvoiceStatus::Cancelled]);
        assert_result(&world, B, payment_hash, PaymentStatus::Failed, "payment_rejected");
        assert_promises(&mut world);
        assert_eq!(world.alerts, []);
    }
}

/// B refuses the first attempt while A restarts. The second goes through D.
#[test]
fn payment_retries_after_a_restart_with_a_dead_third_peer() {
    const DEAD_PEER: u32 = 5;
    let mut world = start_network(&[[A, B], [B, C], [A, D], [D, E], [E, C], [A, DEAD_PEER]], |_| {});
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    world.run_for(1000);
    world.inject_fault(DEAD_PEER, Kill, DEAD_PEER_OUTAGE_MS);
    world.partition_hosts(B, C, 10_000);
    world.run_for(20);
    world.inject_fault(B, Pause, 100);
    pay_with_retries(&mut world, A, &invoice).unwrap();
    world.run_for(20);
    assert_eq!(get_channel(&world, A, AB).outgoing.proof.htlcs.len(), 1);
    world.inject_fault(A, PowerLoss, 500);
    world.run_for(4000);
    assert_eq!(world.refusals, [(B, ForwardError::PeerUnavailable)]);
    let view = world.find_switch(A).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap();
    assert_eq!((view.status, view.attempt_count), (PaymentStatus::Settled, 2));
    assert_eq!(get_info(&world, A).unconfirmed_channel_count, 1);
    assert_promises(&mut world);
    assert_gain(&world, C, 1);
}

/// B restarts at each stage of a forward, and force-closes both channels before any peer has answered.
#[test]
fn force_close_after_a_restart_disables_no_unpaid_invoice() {
    for (restart_delay_ms, ledger_outage_ms) in combine_cases([0, 100, 200, 300], [0, 200 * TICK_MS]) {
        let mut world = start_line();
        let unpaid_invoice = create_invoice(&mut world, B, build_request(Settle, 0));
        let payment_hash = send_payment(&mut world, &[A, B, C], Settle, 50);
        world.partition_hosts(C, LEDGER, ledger_outage_ms);
        world.run_for(restart_delay_ms);
        world.inject_fault(B, Kill, 0);
        [A, C].into_iter().for_each(|peer| world.partition_hosts(B, peer, DEAD_PEER_OUTAGE_MS));
        world.run_for(1000);
        [AB, BC].into_iter().for_each(|scid| world.close_channel(B, scid, true));
        wait_until(&mut world, |world| !is_open(world, AB) && !is_open(world, BC));
        assert_eq!(get_info(&world, B).unconfirmed_channel_count, 2);
        assert_promises(&mut world);
        assert_eq!(get_invoice_status(&world, B, &unpaid_invoice), InvoiceStatus::Open);
        assert_gain(&world, C, (get_status(&world, A, payment_hash) == PaymentStatus::Settled).into());
    }
}

#[test]
fn wal_replay_does_not_depend_on_the_admission_configuration() {
    let describe_state = |world: &World| {
        let switch = world.find_switch(B).unwrap();
        let htlcs: Vec<_> =
            switch.list_htlcs().map(|view| (view.scid, view.id, view.state, view.linked_scid)).collect();
        (switch.admission().reputation().clone(), *switch.totals(), htlcs)
    };
    for policy in PolicyKind::ALL {
        let mut world =
            start_network(&[[A, B], [B, C]], |config| config.switch.admission.policy = PolicyKind::Headroom);
        for (action, hold_ms) in [(Settle, 0), (Fail, 0), (Settle, 2000), (Fail, 2000), (Wait, 0)] {
            send_payment(&mut world, &[A, B, C], action, hold_ms);
        }
        world.run_for(3000);
        let expected = describe_state(&world);
        assert_ne!(expected.0, Default::default());
        let disk = SimulatedDisk::from_contents(world.get_disk(B).get_contents());
        assert_eq!(Wal::open_storage(disk, world.config.wal, 0).unwrap().1.snapshot, None);
        world.plan.node_policies[B as usize] = policy;
        let config =
            AdmissionConfig { policy, resolution_period_ms: 10, half_life_ticks: 3, ..AdmissionConfig::default() };
        world.config.switch.admission = config.clone();
        for _ in 0..2 {
            world.inject_fault(B, Kill, 0);
            wait_until(&mut world, |world| world.find_switch(B).is_some());
            assert_eq!(world.find_switch(B).unwrap().admission().config(), &config);
            let mut actual = describe_state(&world);
            actual.1.wal_record_count = expected.1.wal_record_count;
            assert_eq!(actual, expected, "policy {policy}");
            world.run_for(500);
        }
        assert_promises(&mut world);
    }
}

#[test]
fn second_copy_stops_and_disturbs_no_payment() {
    let mut world = start_line();
    assert_route_is_usable(&mut world, &[A, B, C]);
    world.start_second_copy(B, 60_000);
    for _ in 0..10 {
        assert_route_is_usable(&mut world, &[A, B, C]);
        world.run_for(500);
    }
    assert_eq!(world.coverage.get_count(sablewire_sim::Situation::RefusedProcess), 1);
    // The refused copy is no evidence of a data loss at the next start.
    world.inject_fault(B, Kill, 0);
    assert_promises(&mut world);
    assert_eq!((world.get_ledger_state().transaction_counts().total(), &world.alerts[..]), (0, &[][..]));
}

#[test]
fn copy_of_an_unreachable_node_takes_over_as_stale() {
    let mut world = start_line();
    let open_invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    let invoice = send_held_payment(&mut world, &[A, B, C], 1000);
    world.inject_fault(B, Pause, 5000);
    world.start_second_copy(B, 60_000);
    assert_promises(&mut world);
    assert_eq!(world.coverage.get_count(sablewire_sim::Situation::RefusedProcess), 1);
    assert_eq!(get_invoice_status(&world, B, &open_invoice), InvoiceStatus::OutcomeUnknown);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Settled);
    assert_gain(&world, C, 1);
}

/// The heartbeat precedes the grant of the new connection.
#[test]
fn node_subscribes_although_a_request_of_its_previous_connection_is_answered() {
    let mut world = start_line();
    let heartbeats = capture_messages(&mut world, |envelope| {
        envelope.target == A && matches!(envelope.payload, Payload::Event(LedgerEvent::Heartbeat(_)))
    });
    world.execute_command(A, |switch| switch.request_heartbeat());
    world.run_for(20);
    let heartbeat = heartbeats.take().remove(0);
    world.set_interceptor(move |world, envelope| {
        if let Payload::Event(LedgerEvent::Ownership(_)) = envelope.payload {
            world.inject_payload(LEDGER, A, heartbeat.clone());
        }
        true
    });
    world.partition_hosts(A, LEDGER, 0);
    world.run_for(1000);
    world.close_channel(B, AB, true);
    world.run_for(1000);
    assert_eq!(world.find_switch(A).unwrap().find_channel(AB).unwrap().state, ChannelState::Closing);
    assert_promises(&mut world);
}

#[test]
fn restart_between_a_restore_and_its_grant_keeps_the_new_invoices() {
    let mut world = start_line();
    let restored_invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    world.back_up_disk(B);
    restore_disk(&mut world, B, Restore::Backup, 10);
    world.partition_hosts(B, LEDGER, 1000);
    world.run_for(100);
    let new_invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    world.inject_fault(B, Kill, 0);
    world.run_for(2000);
    let statuses = [&restored_invoice, &new_invoice].map(|invoice| get_invoice_status(&world, B, invoice));
    assert_eq!(statuses, [InvoiceStatus::OutcomeUnknown, InvoiceStatus::Open]);
}

#[test]
fn starts_without_the_ledger_do_not_forget_an_unreceived_grant() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    let grants =
        capture_messages(&mut world, |envelope| matches!(envelope.payload, Payload::Event(LedgerEvent::Ownership(_))));
    world.inject_fault(B, Kill, 0);
    wait_until(&mut world, |_| !grants.borrow().is_empty());
    world.partition_hosts(B, LEDGER, 4000);
    world.set_interceptor(|_, _| true);
    for _ in 0..300 {
        world.inject_fault(B, Kill, 0);
        world.run_for(10);
    }
    wait_until(&mut world, |world| is_synced(world, B));
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Open);
    assert_promises(&mut world);
}

#[test]
fn backup_from_before_the_first_ledger_connection_keeps_its_accepted_hold() {
    let mut world = start_line();
    let invoice = send_held_payment(&mut world, &[A, B], 10_000);
    wait_for_acknowledgement(&mut world, A, AB);
    world.partition_hosts(B, LEDGER, 1000);
    world.inject_fault(B, Kill, 0);
    world.run_for(500);
    world.back_up_disk(B);
    wait_until(&mut world, |world| is_synced(world, B));
    restore_disk(&mut world, B, Restore::Backup, 0);
    world.run_for(2000);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Accepted);
    wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Settled);
    assert_promises(&mut world);
}

#[test]
fn unanswered_acquisitions_do_not_displace_an_unreceived_grant() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    let grants =
        capture_messages(&mut world, |envelope| matches!(envelope.payload, Payload::Event(LedgerEvent::Ownership(_))));
    world.inject_fault(B, Kill, 0);
    wait_until(&mut world, |_| !grants.borrow().is_empty());
    for _ in 0..300 {
        let requests = capture_messages(&mut world, |envelope| {
            envelope.source == B && matches!(envelope.payload, Payload::Request(_))
        });
        world.inject_fault(B, Kill, 0);
        wait_until(&mut world, |_| !requests.borrow().is_empty());
    }
    world.set_interceptor(|_, _| true);
    reconnect_hosts(&mut world, B, LEDGER);
    wait_until(&mut world, |world| is_synced(world, B));
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Open);
    assert_promises(&mut world);
}

/// Returns a line in which C is down, B to C is full, and B has missed the returned payment's add.
pub fn start_full_line() -> (World, PaymentHash) {
    let mut world = start_line();
    let policy = ChannelPolicy::default();
    let amount_msat = Msat(DEPOSIT.min(policy.max_in_flight_msat).0 * 6 / 10);
    let [held, missed] = [(); 2]
        .map(|()| create_invoice(&mut world, C, InvoiceRequest { amount_msat, ..build_request(Settle, 20_000) }));
    pay_invoice(&mut world, &[B, C], &held, None);
    world.run_for(100);
    drop_messages(&mut world, A, B);
    pay_invoice(&mut world, &[A, B, C], &missed, None);
    world.inject_fault(C, Kill, 30_000);
    (world, missed.payment_hash)
}

#[test]
fn full_channel_refuses_a_retransmitted_add_while_its_peer_is_silent() {
    let (mut world, payment_hash) = start_full_line();
    world.inject_fault(B, Kill, 0);
    reconnect_hosts(&mut world, A, B);
    wait_until(&mut world, |world| is_synced(world, B) && get_totals(world, B).incoming_add_count == 1);
    world.run_for(100);
    assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Failed);
    assert_promises(&mut world);
}

#[test]
fn retransmitted_add_waits_for_a_channel_that_is_unverified_since_a_reboot() {
    let (mut world, payment_hash) = start_full_line();
    world.inject_fault(B, PowerLoss, 0);
    wait_until(&mut world, |world| is_synced(world, B));
    world.inject_fault(B, Kill, 0);
    reconnect_hosts(&mut world, A, B);
    wait_until(&mut world, |world| is_synced(world, B) && get_totals(world, B).incoming_add_count == 1);
    world.run_for(3000);
    assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Pending);
    assert_promises(&mut world);
}

#[test]
fn restarted_forwarder_waits_for_a_peer_that_reconnects_later() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    drop_messages(&mut world, C, B);
    world.inject_fault(B, Kill, 0);
    wait_until(&mut world, |world| is_synced(world, B));
    pay_with_retries(&mut world, A, &invoice).unwrap();
    wait_until(&mut world, |world| get_totals(world, B).incoming_add_count == 1);
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    pay_with_retries(&mut world, A, &invoice).unwrap();
    wait_until(&mut world, |world| get_totals(world, B).incoming_add_count == 2);
    reconnect_hosts(&mut world, B, C);
    assert_promises(&mut world);
    assert_eq!(count_results(&world, PaymentStatus::Settled), 2);
}
