//! The ledger's token of a disk reveals a rollback or a clone, and never accuses an intact disk.

use sablewire_api::{
    HoldAction::{Settle, Wait},
    InvoiceStatus,
};
use sablewire_proto::{invoice::Invoice, ledger::LedgerRequest};
use sablewire_scenario::{
    FaultAction::{Isolate, Kill, Pause, PowerLoss},
    NodeIndex,
};
use sablewire_sim::{HostId, LEDGER, Payload, World};

use crate::support::*;

/// Exceeds the default `heartbeat_interval_ms`, plus a write and a block.
const EXCHANGE_TIMEOUT_MS: u64 = 4200;

/// Unlike [`create_invoice`], it keeps the inputs from which a memory snapshot is rebuilt.
fn create_logged_invoice(world: &mut World, host: HostId) -> Option<Invoice> {
    let view = world.execute_logged_command(host, |switch| switch.create_invoice(build_request(Settle, 0)))?;
    Some(view.unwrap().invoice)
}

fn get_stored_counter(world: &World, node: NodeIndex) -> u64 {
    world.get_ledger_state().get_disk_token(&world.plan.node_ids[node as usize]).counter
}

/// Asserts that B has found no loss since it created `invoice`, and that a rollback would still be revealed.
#[track_caller]
fn assert_disk_is_current(world: &mut World, invoice: &Invoice) {
    world.run_for(EXCHANGE_TIMEOUT_MS);
    assert_eq!((get_invoice_status(world, B, invoice), &world.alerts[..]), (InvoiceStatus::Open, &[][..]));
    world.back_up_disk(B);
    create_invoice(world, B, build_request(Settle, 0));
    world.run_for(2 * EXCHANGE_TIMEOUT_MS);
    world.roll_back_disk(B, 0);
    assert_promises(world);
    assert_eq!(get_invoice_status(world, B, invoice), InvoiceStatus::OutcomeUnknown);
}

#[test]
fn paid_invoice_is_not_cancelled_after_a_rollback_of_the_machine() {
    for snapshot_nodes in [vec![], vec![B]] {
        let mut world = start_network(&[[A, B]], |config| config.snapshot_nodes = snapshot_nodes);
        let host = world.get_primary(B);
        let invoice = create_logged_invoice(&mut world, host).unwrap();
        let index = world.back_up_disk(B);
        pay_invoice(&mut world, &[A, B], &invoice, None);
        world.run_for(EXCHANGE_TIMEOUT_MS);
        assert_gain(&world, B, 1);
        world.inject_fault(A, Kill, 20_000);
        world.resume_from_backup(B, index, 0);
        for delay_ms in [1, 1000, 5] {
            world.run_for(delay_ms);
            let result = world.execute_command(B, |switch| switch.cancel_invoice(&invoice.payment_hash)).unwrap();
            assert!(result.is_err(), "{result:?}");
        }
        assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::OutcomeUnknown);
        world.run_for(20_000);
        assert_promises(&mut world);
        assert_gain(&world, B, 1);
    }
}

#[test]
fn accepted_hold_continues_after_a_revealed_rollback() {
    let mut world = start_line();
    let payment_hash = send_payment(&mut world, &[A, B], Wait, 20_000);
    world.back_up_disk(B);
    create_invoice(&mut world, B, build_request(Settle, 0));
    world.run_for(EXCHANGE_TIMEOUT_MS);
    world.roll_back_disk(B, 0);
    world.run_for(1000);
    assert_eq!(world.alerts.len(), 1);
    world.execute_command(B, |switch| switch.settle_invoice(&payment_hash, None)).unwrap().unwrap();
    assert_promises(&mut world);
    assert_gain(&world, B, 1);
}

#[test]
fn only_one_of_two_live_clones_keeps_the_node() {
    for has_original_written in [false, true] {
        let mut world = start_network(&[[A, B]], |config| {
            // The checker identifies the machine that has a node by its grant, which clones share.
            (config.snapshot_nodes, config.lease_ms, config.is_checked) = (vec![B], 5000, false);
        });
        let (original, clone) = (world.get_primary(B), world.start_live_clone(B));
        let invoice = has_original_written.then(|| {
            world.partition_machines(clone, world.get_primary(LEDGER), EXCHANGE_TIMEOUT_MS);
            create_logged_invoice(&mut world, original).unwrap()
        });
        world.run_for(2 * EXCHANGE_TIMEOUT_MS);
        assert_eq!(world.find_secondary(B), None, "both machines have the grant");
        assert_eq!(world.find_switch(B).unwrap().get_grant().unwrap().body.incarnation, 1);
        invoice.inspect(|invoice| assert_eq!(get_invoice_status(&world, B, invoice), InvoiceStatus::Open));
        assert_route_is_usable(&mut world, &[A, B]);
    }
}

#[test]
fn fault_at_any_step_of_an_exchange_leaves_the_disk_current() {
    let faults =
        [B, LEDGER].into_iter().flat_map(|host| [Kill, PowerLoss, Pause, Isolate].map(|action| (host, action)));
    for ((host, action), delay_ms) in combine_cases(faults, [0, 1, 2, 100]) {
        let mut world = start_network(&[[A, B]], |_| {});
        world.run_for(EXCHANGE_TIMEOUT_MS);
        let counter = get_stored_counter(&world, B);
        let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
        assert_eq!(world.find_switch(B).unwrap().get_disk_tokens().newest.counter, counter + 1);
        // The later faults hit the exchanges that follow a grant.
        for extra_delay_ms in 0..8 {
            world.run_for(delay_ms + extra_delay_ms);
            world.inject_fault(host, action, 10);
            world.run_for(10);
            wait_until(&mut world, |world| is_synced(world, B));
        }
        assert_disk_is_current(&mut world, &invoice);
    }
}

#[test]
fn failed_write_of_a_token_leaves_the_disk_current() {
    for (host, boundary_count) in combine_cases([B, LEDGER], [None, Some(0), Some(1), Some(2), Some(3)]) {
        let mut world = start_network(&[[A, B]], |_| {});
        let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
        world.run_for(2 * EXCHANGE_TIMEOUT_MS);
        let (disk, machine) = (world.get_disk(host).clone(), world.get_primary(B));
        disk.set_full(boundary_count.is_none());
        disk.set_crash_point(boundary_count);
        create_logged_invoice(&mut world, machine);
        world.run_for(EXCHANGE_TIMEOUT_MS);
        disk.set_full(false);
        disk.set_crash_point(None);
        assert_disk_is_current(&mut world, &invoice);
    }
}

#[test]
fn lost_request_is_repeated_across_restarts() {
    let mut world = start_network(&[[A, B]], |_| {});
    let requests = capture_messages(&mut world, |envelope| {
        matches!(envelope.payload, Payload::Request(LedgerRequest::StoreDiskToken(_)))
    });
    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    for action in [Kill, PowerLoss, Kill] {
        world.run_for(2 * EXCHANGE_TIMEOUT_MS);
        world.inject_fault(B, action, 0);
    }
    assert!(requests.borrow().len() > 3);
    world.set_interceptor(|_, _| true);
    assert_disk_is_current(&mut world, &invoice);
}

#[test]
fn restored_disk_is_not_stale_again_after_a_restart_without_the_ledger() {
    let mut world = start_network(&[[A, B]], |_| {});
    world.back_up_disk(B);
    create_invoice(&mut world, B, build_request(Settle, 0));
    world.run_for(EXCHANGE_TIMEOUT_MS);
    world.partition_hosts(B, LEDGER, 1000);
    restore_disk(&mut world, B, Restore::Backup, 0);
    world.run_for(10);
    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    world.alerts.clear();
    world.inject_fault(B, PowerLoss, 0);
    assert_disk_is_current(&mut world, &invoice);
}

#[test]
fn restored_node_keeps_its_invoices_if_its_first_grant_is_lost() {
    let mut world = start_network(&[[A, B]], |_| {});
    world.back_up_disk(B);
    create_invoice(&mut world, B, build_request(Settle, 0));
    world.run_for(2 * EXCHANGE_TIMEOUT_MS);
    let events = capture_messages(&mut world, |envelope| matches!(envelope.payload, Payload::Event(_)));
    restore_disk(&mut world, B, Restore::Backup, 0);
    world.run_for(10);
    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    let node_id = world.plan.node_ids[B as usize];
    wait_until(&mut world, |world| world.get_ledger_state().get_grant(&node_id).unwrap().body.incarnation == 2);
    world.run_for(100);
    assert!(!events.borrow().is_empty() && world.find_switch(B).unwrap().get_grant().is_none());
    world.alerts.clear();
    world.inject_fault(LEDGER, Kill, 0);
    world.set_interceptor(|_, _| true);
    wait_until(&mut world, |world| is_synced(world, B));
    assert_eq!(world.find_switch(B).unwrap().get_grant().unwrap().body.incarnation, 2);
    assert_disk_is_current(&mut world, &invoice);
}

#[test]
fn node_exchanges_once_per_heartbeat_and_not_while_it_is_idle() {
    let mut world = start_line();
    let initial_counter = get_stored_counter(&world, B);
    for _ in 0..300 {
        create_invoice(&mut world, B, build_request(Settle, 0));
        world.run_for(100);
    }
    world.run_for(2 * EXCHANGE_TIMEOUT_MS);
    let get_counts = |world: &World| (get_stored_counter(world, B), get_totals(world, B).wal_record_count);
    let expected_counts = get_counts(&world);
    assert!((8..=11).contains(&(expected_counts.0 - initial_counter)), "{expected_counts:?}");
    world.run_for(60_000);
    assert_eq!(get_counts(&world), expected_counts);
}
