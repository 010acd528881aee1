//! One idempotency key starts one payment, although a data loss or a second process has dropped its record.

use sablewire_api::{CommandError, HoldAction::Settle, OUTCOME_UNKNOWN, PaymentOptions, PaymentStatus, PaymentView};
use sablewire_proto::invoice::Invoice;
use sablewire_scenario::FaultAction::{EmptyDisk, Kill, PowerLoss, StaleDisk};
use sablewire_sim::{LEDGER, World};

use crate::support::*;

/// Returns the node's first answer, once the payment has had time to end.
fn send_keyed_request(world: &mut World, invoice: &Invoice) -> Result<PaymentView, CommandError> {
    let options = PaymentOptions { idempotency_key: Some(invoice.payment_hash.to_string()), ..Default::default() };
    let result = world.execute_command(A, |switch| switch.send_payment(invoice.clone(), options)).unwrap();
    world.run_for(3000);
    result
}

/// A has reported a keyed payment as failed since its backup, and the invoice is payable now.
fn fail_payment_after_backup() -> (World, Invoice) {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    world.back_up_disk(A);
    world.partition_hosts(A, B, 15_000);
    world.run_for(10);
    send_keyed_request(&mut world, &invoice).unwrap();
    wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Failed);
    world.run_for(20_000);
    (world, invoice)
}

#[test]
fn request_that_reaches_two_processes_is_one_payment() {
    let mut world = start_network(&[[A, B], [B, C]], |config| config.lease_ms = 500);
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    world.partition_hosts(A, LEDGER, 2000);
    let copy = world.start_second_copy(A, 2000).unwrap();
    send_keyed_request(&mut world, &invoice).unwrap();
    assert_gain(&world, C, 1);
    assert_eq!(world.get_primary(A), copy);
    let first_gain = compute_gain(&world, A);
    assert!(matches!(send_keyed_request(&mut world, &invoice), Err(CommandError::Conflict(_))));
    assert_eq!(compute_gain(&world, A), first_gain);
}

#[test]
fn key_of_a_lost_failure_pays_nothing_and_a_request_without_a_key_pays() {
    for action in [StaleDisk, EmptyDisk] {
        let (mut world, invoice) = fail_payment_after_backup();
        for action in [action, Kill] {
            world.inject_fault(A, action, 0);
            world.run_for(1000);
            assert!(matches!(send_keyed_request(&mut world, &invoice), Err(CommandError::Conflict(_))));
        }
        assert_gain(&world, C, 0);
        pay_with_retries(&mut world, A, &invoice).unwrap();
        assert_promises(&mut world);
        assert_gain(&world, C, 1);
    }
}

#[test]
fn key_that_precedes_the_grant_of_a_rolled_back_node_pays_nothing() {
    let (mut world, invoice) = fail_payment_after_backup();
    world.partition_hosts(A, LEDGER, 500);
    world.roll_back_disk(A, 0);
    world.run_for(10);
    send_keyed_request(&mut world, &invoice).unwrap();
    assert_gain(&world, C, 0);
    assert_result(&world, A, invoice.payment_hash, PaymentStatus::Pending, OUTCOME_UNKNOWN);
    assert_promises(&mut world);
}

#[test]
fn newer_invoice_is_paid_under_a_key_despite_a_silent_peer_and_a_reboot() {
    let mut world = start_network(&[[A, B], [A, C]], |_| {});
    world.back_up_disk(A);
    world.inject_fault(C, Kill, 60_000);
    world.inject_fault(A, StaleDisk, 0);
    world.run_for(1000);
    let invoices = [(); 2].map(|()| create_invoice(&mut world, B, build_request(Settle, 0)));
    for invoice in &invoices {
        send_keyed_request(&mut world, invoice).unwrap();
        world.inject_fault(A, PowerLoss, 0);
        world.run_for(1000);
    }
    assert_gain(&world, B, 2);
}

#[test]
fn node_without_a_loss_accepts_the_key_of_an_invoice_from_before_its_reboot() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    world.partition_hosts(A, LEDGER, 500);
    world.inject_fault(A, PowerLoss, 0);
    world.run_for(10);
    send_keyed_request(&mut world, &invoice).unwrap();
    assert_gain(&world, C, 1);
}

#[test]
fn corrected_clock_does_not_refuse_the_keys_of_new_invoices() {
    let mut world = start_line();
    world.step_wall_clock(A, 600_000);
    world.inject_fault(A, EmptyDisk, 0);
    world.run_for(1000);
    world.step_wall_clock(A, -600_000);
    for _ in 0..2 {
        let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
        send_keyed_request(&mut world, &invoice).unwrap();
        world.inject_fault(A, Kill, 0);
        world.run_for(1000);
    }
    assert_gain(&world, C, 2);
}
