//! A restored copy holds the acceptance of an HTLC, which a power loss has dropped from the original.

use sablewire_api::{
    HoldAction::{Fail, Wait},
    InvoiceStatus,
};
use sablewire_proto::invoice::Invoice;
use sablewire_sim::World;

use crate::support::*;

const PARTITION_MS: u64 = 10_000;

/// A pays B's `invoice`, and is then cut off from B, which restarts without the acceptance.
fn copy_unsynced_acceptance(world: &mut World, invoice: &Invoice) {
    world.run_for(1000);
    if invoice.lock_kind == sablewire_proto::lock::LockKind::Plain {
        stage_plain_lock(world, &[A, B], invoice, Some(EXPIRY));
    }
    world.back_up_unsynced_write(B);
    pay_invoice(world, &[A, B], invoice, Some(EXPIRY));
    wait_until(world, |world| world.count_backups(B) == 1);
    world.partition_hosts(A, B, PARTITION_MS);
    world.run_for(1000);
    assert_eq!(get_invoice_status(world, B, invoice), InvoiceStatus::Open);
}

/// The original has had the open invoice, which any other payer could pay.
#[test]
fn invoice_whose_unsynced_hold_has_failed_is_not_cancelled() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, B, build_request(Fail, 0));
    copy_unsynced_acceptance(&mut world, &invoice);
    restore_disk(&mut world, B, Restore::Backup, 0);
    world.run_for(PARTITION_MS);
    assert_promises(&mut world);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::OutcomeUnknown);
}

#[test]
fn unsynced_acceptance_of_a_plain_lock_is_neither_cancelled_nor_settled() {
    let mut world = start_line();
    let invoice = create_swap_invoice(&mut world, B, Wait);
    copy_unsynced_acceptance(&mut world, &invoice);
    cancel_invoice(&mut world, B, invoice.payment_hash);
    world.run_for(5);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Open);
    restore_disk(&mut world, B, Restore::Backup, 0);
    world.run_for(PARTITION_MS);
    let result = world.execute_command(B, |switch| switch.settle_invoice(&invoice.payment_hash, Some(SWAP_PREIMAGE)));
    assert!(result.unwrap().is_err());
    assert_promises(&mut world);
    assert_gain(&world, B, 0);
}
