//! Payments whose routes are searched and whose onions are built between two cycles.

use sablewire_api::{HoldAction::Settle, PaymentOptions, PaymentStatus};
use sablewire_proto::{Msat, PaymentHash, invoice::Invoice};
use sablewire_scenario::FaultAction::{Kill, Pause};
use sablewire_sim::World;

use crate::support::*;

const JOB_DELAY_MS: u64 = 20;

fn start_line_with_jobs() -> World {
    start_network(&[[A, B], [B, C]], |config| config.onion_job_delay_us = Some(1000 * JOB_DELAY_MS))
}

fn start_payment(world: &mut World) -> PaymentHash {
    let invoice = create_invoice(world, C, build_request(Settle, 0));
    pay_invoice(world, &[A, B, C], &invoice, None);
    assert_eq!(get_totals(world, A).outgoing_add_count, 0);
    invoice.payment_hash
}

#[test]
fn payment_waits_for_its_job_and_is_sent_once() {
    let mut world = start_line_with_jobs();
    let payment_hash = start_payment(&mut world);
    wait_for_status(&mut world, A, payment_hash, PaymentStatus::Settled);
    assert_promises(&mut world);
    assert_eq!(get_totals(&world, A).outgoing_add_count, 1);
    assert_gain(&world, C, 1);
}

#[test]
fn payment_plans_again_after_a_lost_or_outdated_job() {
    for action in [Kill, Pause] {
        let mut world = start_line_with_jobs();
        let payment_hash = start_payment(&mut world);
        // It outlasts the expiry that the first plan had.
        world.inject_fault(A, action, 600_000);
        world.run_for(600_000);
        wait_for_status(&mut world, A, payment_hash, PaymentStatus::Settled);
        assert_promises(&mut world);
        assert_eq!(get_totals(&world, A).outgoing_add_count, 1, "{action:?}");
    }
}

#[test]
fn payment_without_a_route_outlasts_the_loss_of_its_search() {
    for fault in [None, Some(Kill), Some(Pause)] {
        let mut world = start_line_with_jobs();
        let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
        pay_with_retries(&mut world, A, &invoice).unwrap();
        assert_eq!(get_totals(&world, A).outgoing_add_count, 0, "{fault:?}");
        fault.into_iter().for_each(|action| world.inject_fault(A, action, 1000));
        world.run_for(1000);
        wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Settled);
        assert_promises(&mut world);
        assert_eq!(get_totals(&world, A).outgoing_add_count, 1, "{fault:?}");
    }
}

/// The send window does not delay a payment with a hold.
fn create_unwindowed_invoices(world: &mut World, count: usize) -> Vec<Invoice> {
    (0..count).map(|_| create_invoice(world, C, build_request(Settle, 1))).collect()
}

/// A route under the fee limit needs the exact search, of which the simulator runs two in a cycle.
#[test]
fn slow_searches_delay_no_other_payment_and_are_skipped_in_an_overload() {
    const SLOW_COUNT: usize = 400;
    let mut world = start_line_with_jobs();
    let invoices = create_unwindowed_invoices(&mut world, SLOW_COUNT + 1);
    let payment_hash = invoices[SLOW_COUNT].payment_hash;
    world.execute_command(A, |switch| {
        for (index, invoice) in invoices.into_iter().enumerate() {
            let options =
                PaymentOptions { fee_limit_msat: (index < SLOW_COUNT).then_some(Msat(1)), ..Default::default() };
            switch.send_payment(invoice, options).unwrap();
        }
    });
    wait_for_status(&mut world, A, payment_hash, PaymentStatus::Settled);
    assert!(world.resolved_payments.len() < SLOW_COUNT / 10);
    world.run_for(5000);
    let count_failures = |reason| {
        world.resolved_payments.iter().filter(|(_, _, view)| view.failure_reason.as_deref() == Some(reason)).count()
    };
    let counts = ["fee_limit_exceeded", "node_overloaded"].map(count_failures);
    assert!(counts[0] > 0 && counts[1] > 0 && counts[0] + counts[1] == SLOW_COUNT, "counts {counts:?}");
    assert_promises(&mut world);
}

#[test]
fn switch_reports_a_backlog_instead_of_building_the_onions_itself() {
    let mut world = start_line_with_jobs();
    let invoices = create_unwindowed_invoices(&mut world, 600);
    world.execute_command(A, |switch| {
        invoices.into_iter().for_each(|invoice| _ = switch.send_payment(invoice, Default::default()).unwrap());
    });
    assert!(world.find_switch(A).unwrap().has_job_backlog());
    assert_eq!(get_totals(&world, A).outgoing_add_count, 0);
    world.run_for(2000);
    assert!(!world.find_switch(A).unwrap().has_job_backlog());
    assert_eq!(world.resolved_payments.len(), 600);
    assert_promises(&mut world);
}

#[test]
fn onion_that_is_built_after_the_timeout_starts_no_attempt() {
    let mut world = start_line_with_jobs();
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    let options = PaymentOptions { timeout_seconds: Some(1), ..build_options(&world, &[A, B, C], None) };
    world.execute_command(A, |switch| switch.send_payment(invoice.clone(), options)).unwrap().unwrap();
    // Each pause outdates the plan whose job is running, until the last plan is 200 ms old.
    for pause_ms in [900, 200] {
        world.inject_fault(A, Pause, pause_ms);
        world.run_for(pause_ms);
    }
    wait_until(&mut world, |world| get_status(world, A, invoice.payment_hash) != PaymentStatus::Pending);
    assert_result(&world, A, invoice.payment_hash, PaymentStatus::Failed, "timeout");
    assert_eq!(get_totals(&world, A).outgoing_add_count, 0);
}
