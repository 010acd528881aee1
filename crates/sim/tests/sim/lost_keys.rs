//! One idempotency key starts one payment, although a data loss or a second process has dropped its record.

use sablewire_api::{
    CommandError,
    HoldAction::{Fail, Settle},
    OUTCOME_UNKNOWN, PaymentOptions, PaymentStatus, PaymentView,
};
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

#[test]
fn two_processes_generate_different_idempotency_keys() {
    let mut world = start_line();
    let original = world.get_primary(A);
    [A, B].into_iter().for_each(|node| world.partition_hosts(node, LEDGER, 5000));
    let copy = world.start_second_copy(A, 60_000).unwrap();
    world.partition_machines(copy, world.get_primary(B), 5000);
    world.run_for(1000);
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    let keys = [original, copy].map(|host| {
        let (invoice, options) = (invoice.clone(), PaymentOptions::default());
        let result = world.execute_logged_command(host, |switch| switch.send_payment(invoice, options));
        result.unwrap().unwrap().idempotency_key
    });
    assert_ne!(keys[0], keys[1], "one generated key names two payments");
}

#[test]
fn key_that_one_process_reports_as_failed_is_not_settled_by_another() {
    let mut world = start_network(&[[A, B], [B, C]], |config| config.lease_ms = 1500);
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    world.execute_command(A, |switch| switch.request_heartbeat());
    world.run_for(10);
    let original = world.get_primary(A);
    world.partition_hosts(B, C, 500);
    world.partition_machines(original, world.get_primary(LEDGER), 10_000);
    let copy = world.start_second_copy(A, 60_000).unwrap();
    world.run_for(10);
    // With a second attempt, the original would outlast the partition.
    for (host, max_attempt_count) in [(original, Some(1)), (copy, None)] {
        let (invoice, options) = (invoice.clone(), PaymentOptions { max_attempt_count, ..PaymentOptions::default() });
        world.execute_logged_command(host, |switch| switch.send_payment(invoice, options));
    }
    world.run_for(10_000);
    assert_gain(&world, C, 1);
    let results: Vec<_> = world.resolved_payments.iter().map(|(_, _, view)| view).collect();
    let [failed, settled] = results[..] else { panic!("{results:?}") };
    assert_eq!([failed.status, settled.status], [PaymentStatus::Failed, PaymentStatus::Settled]);
    assert_ne!(failed.idempotency_key, settled.idempotency_key, "one generated key has two results");
}

/// Returns the failure of a new payment, 10 minutes after a recovery at which the sender's clock was `clock_lead_ms` ahead.
fn fail_payment_after_recovery(clock_lead_ms: i64) -> (PaymentStatus, Option<String>) {
    let mut world = start_line();
    world.step_wall_clock(A, clock_lead_ms);
    world.inject_fault(A, EmptyDisk, 0);
    world.run_for(1000);
    world.step_wall_clock(A, -clock_lead_ms);
    world.run_for(600_000);
    let payment_hash = send_payment(&mut world, &[A, B, C], Fail, 0);
    world.run_for(3000);
    let payment = world.find_switch(A).unwrap().find_payment_by_hash(&payment_hash).unwrap();
    (payment.status, payment.failure_reason)
}

#[test]
fn new_payment_fails_after_the_correction_of_a_clock_that_was_ahead_at_a_recovery() {
    let expected = fail_payment_after_recovery(0);
    assert_eq!(expected.0, PaymentStatus::Failed);
    assert_eq!(fail_payment_after_recovery(86_400_000), expected, "the outcome is unknown");
}

#[test]
fn restart_after_the_correction_of_a_clock_that_was_ahead_accepts_the_key_of_a_later_invoice() {
    let mut world = start_line();
    world.step_wall_clock(A, 86_400_000);
    world.inject_fault(A, EmptyDisk, 0);
    world.run_for(1000);
    world.step_wall_clock(A, -86_400_000);
    world.run_for(10_000);
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    world.inject_fault(A, Kill, 0);
    world.run_for(1000);
    send_keyed_request(&mut world, &invoice).unwrap();
    assert_gain(&world, C, 1);
}
