//! Virtual machines that are paused, cloned, or returned to a snapshot with their memory.

use sablewire_api::{HoldAction::Settle, InvoiceStatus, OUTCOME_UNKNOWN, PaymentOptions, PaymentStatus};
use sablewire_proto::invoice::Invoice;
use sablewire_scenario::FaultAction::Kill;
use sablewire_sim::{LEDGER, Situation, World};

use crate::support::*;

const HOUR_MS: i64 = 3_600_000;

/// B forwards a held payment, and returns to a snapshot from before it. Unless the clock is corrected, it does not step.
fn resume_forwarder(is_add_acknowledged: bool, is_clock_corrected: bool) -> (World, Invoice) {
    let mut world = start_network(&[[A, B], [B, C]], |config| config.snapshot_nodes = vec![B]);
    let index = world.back_up_disk(B);
    let invoice = send_held_payment(&mut world, &[A, B, C], 8000);
    if is_add_acknowledged {
        // This also gives A a signature that the snapshot lacks.
        assert_route_is_usable(&mut world, &[C, B, A]);
        wait_for_acknowledgement(&mut world, A, AB);
    }
    world.resume_from_backup(B, index, 200);
    assert_eq!(world.coverage.get_count(Situation::MemorySnapshot), 1);
    if !is_clock_corrected {
        world.step_wall_clock(B, -HOUR_MS);
    }
    (world, invoice)
}

/// C is down, so only a channel that B has verified before the snapshot could show the successor.
#[test]
fn resumed_forwarder_does_not_release_an_htlc_that_it_has_forwarded() {
    for (is_add_acknowledged, is_clock_corrected) in [(false, true), (true, true), (true, false)] {
        let (mut world, invoice) = resume_forwarder(is_add_acknowledged, is_clock_corrected);
        world.inject_fault(C, Kill, 4000);
        world.run_for(3000);
        assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Pending);
        assert_promises(&mut world);
        assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Settled);
        assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Settled);
        assert_eq!(world.coverage.get_count(Situation::RollbackExit), u64::from(!is_clock_corrected));
    }
}

#[test]
fn resumed_sender_withdraws_a_failure_once_the_rollback_is_revealed() {
    let mut world = start_network(&[[A, B]], |config| config.snapshot_nodes = vec![A]);
    world.run_for(1000);
    refresh_tick(&mut world, B);
    let (invoice, index) = (create_invoice(&mut world, B, build_request(Settle, 0)), world.back_up_disk(A));
    let send_request = |world: &mut World| {
        let (host, invoice) = (world.get_primary(A), invoice.clone());
        world.execute_logged_command(host, |switch| switch.send_payment(invoice, PaymentOptions::default()).unwrap());
    };
    send_request(&mut world);
    wait_until(&mut world, |world| get_invoice_status(world, B, &invoice) == InvoiceStatus::Settled);
    world.inject_fault(B, Kill, 20_000);
    world.resume_from_backup(A, index, 200);
    world.run_for(1000);
    send_request(&mut world);
    wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Failed);
    assert_promises(&mut world);
    assert_result(&world, A, invoice.payment_hash, PaymentStatus::Pending, OUTCOME_UNKNOWN);
}

/// The monotonic clock of a virtual machine stops during its pause.
#[test]
fn node_is_not_synced_after_a_pause_until_the_ledger_answers() {
    let mut world = start_line();
    drop_messages(&mut world, LEDGER, B);
    world.step_wall_clock(B, HOUR_MS);
    assert_eq!(world.execute_command(B, |switch| switch.get_info().is_synced), Some(false));
    reconnect_hosts(&mut world, B, LEDGER);
    wait_until(&mut world, |world| is_synced(world, B));
    assert_route_is_usable(&mut world, &[A, B, C]);
    assert_eq!(world.alerts, []);
}
