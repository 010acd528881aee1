//! Cancellations of invoices that were created from a hash.

use sablewire_api::{HoldAction::Wait, InvoiceStatus, PaymentStatus};
use sablewire_proto::invoice::Invoice;
use sablewire_scenario::FaultAction::Kill;
use sablewire_sim::World;

use crate::support::*;

/// C grants a reservation to A, which B cannot reach for `partition_ms`, and cancels the invoice.
fn cancel_reserved_invoice(partition_ms: u64) -> (World, Invoice) {
    let mut world = start_network(&[[A, B], [B, C], [D, C]], |_| {});
    let invoice = create_swap_invoice(&mut world, C, Wait);
    pay_invoice(&mut world, &[A, B, C], &invoice, Some(EXPIRY));
    wait_until(&mut world, |world| get_totals(world, C).incoming_add_count == 1);
    world.partition_hosts(A, B, partition_ms);
    cancel_invoice(&mut world, C, invoice.payment_hash);
    world.run_for(200);
    (world, invoice)
}

#[test]
fn cancelled_reservation_rejects_its_payment() {
    for has_restart in [false, true] {
        let (mut world, invoice) = cancel_reserved_invoice(3000);
        if has_restart {
            world.inject_fault(C, Kill, 0);
            world.run_for(1000);
        }
        assert!(world.run_until(5000, |world| get_invoice_status(world, C, &invoice) != InvoiceStatus::Open));
        assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Cancelled);
        assert_promises(&mut world);
        assert_result(&world, A, invoice.payment_hash, PaymentStatus::Failed, "payment_rejected");
    }
}

#[test]
fn cancelled_reservation_is_not_renewed() {
    let (mut world, invoice) = cancel_reserved_invoice(200_000);
    world.inject_fault(C, Kill, 0);
    world.run_for(1000);
    pay_invoice(&mut world, &[D, C], &invoice, None);
    world.run_for(1000);
    assert_result(&world, D, invoice.payment_hash, PaymentStatus::Failed, "payment_rejected");
    let reservation_end = get_lock(&world, A, AB).expiry.saturating_add(512);
    wait_for_tick(&mut world, reservation_end);
    world.run_for(world.config.switch.heartbeat_interval_ms);
    assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Cancelled);
    assert_promises(&mut world);
}

#[test]
#[should_panic(expected = "K285:")]
fn reserved_invoice_is_reported_as_cancelled_at_once() {
    let (mut world, invoice) = cancel_reserved_invoice(200_000);
    world.run_for(2000);
    assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Cancelled, "K285: the status waits");
}
