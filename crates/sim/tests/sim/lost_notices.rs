//! Detached HTLCs whose payer has lost its disk, and must find out whether it will pay them.

use sablewire_api::{HoldAction::Settle, InvoiceStatus};
use sablewire_proto::invoice::Invoice;
use sablewire_scenario::FaultAction::{EmptyDisk, Kill, StaleDisk};
use sablewire_sim::{LEDGER, World};

use crate::support::*;

const SENDER_OUTAGE_MS: u64 = 80_000;

/// Runs until the hold of a payment along A-B-C-D is about to end. Nobody can register it in time.
fn start_unregistered_payment(max_stall_ticks: u64) -> (World, Invoice) {
    let mut world =
        start_network(&[[A, B], [B, C], [C, D]], |config| config.switch.max_stall_ticks = Some(max_stall_ticks));
    let invoice = create_invoice(&mut world, D, build_request(Settle, 1000));
    pay_invoice(&mut world, &[A, B, C, D], &invoice, None);
    world.run_for(900);
    for node in [A, B, C, D] {
        world.back_up_disk(node);
        world.partition_hosts(node, LEDGER, 25_000);
    }
    (world, invoice)
}

#[test]
fn unpaid_invoice_does_not_stay_accepted() {
    let losses = combine_cases([&[A][..], &[B], &[C], &[A, C], &[C, B]], [EmptyDisk, StaleDisk]);
    for ((nodes, action), max_stall_ticks) in combine_cases(losses, [100, 2016]) {
        let (mut world, invoice) = start_unregistered_payment(max_stall_ticks);
        world.inject_fault(A, if nodes.contains(&A) { action } else { Kill }, SENDER_OUTAGE_MS);
        // The sender learns of the expiry before it reads the fulfill.
        world.partition_hosts(A, B, SENDER_OUTAGE_MS + 2000);
        world.run_for(40_000);
        assert_eq!(get_invoice_status(&world, D, &invoice), InvoiceStatus::Accepted);
        for &node in nodes.iter().filter(|node| **node != A) {
            world.inject_fault(node, action, 0);
            world.run_for(10_000);
        }
        wait_until(&mut world, |world| get_invoice_status(world, D, &invoice) == InvoiceStatus::Open);
        assert_promises(&mut world);
        assert_gain(&world, D, 0);
    }
}

#[test]
fn invoice_stays_accepted_while_its_sender_can_still_pay() {
    let losses = combine_cases([B, C], [EmptyDisk, StaleDisk]);
    for ((node, action), max_stall_ticks) in combine_cases(losses, [100, 2016]) {
        let (mut world, invoice) = start_unregistered_payment(max_stall_ticks);
        drop_messages(&mut world, A, B);
        wait_for_decision(&mut world, A, invoice.payment_hash);
        world.run_for(10);
        world.inject_fault(A, Kill, SENDER_OUTAGE_MS);
        reconnect_hosts(&mut world, A, B);
        world.run_for(40_000);
        world.inject_fault(node, action, 0);
        wait_until(&mut world, |world| get_invoice_status(world, D, &invoice) != InvoiceStatus::Accepted);
        assert_eq!(get_invoice_status(&world, D, &invoice), InvoiceStatus::Settled);
        assert_promises(&mut world);
    }
}
