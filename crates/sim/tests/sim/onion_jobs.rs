//! Payments whose onions are built between two cycles.

use sablewire_api::{HoldAction::Settle, PaymentStatus};
use sablewire_proto::PaymentHash;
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
