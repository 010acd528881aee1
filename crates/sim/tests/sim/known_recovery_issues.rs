//! Expected failures, as in `known_issues`, for the remainders of partly fixed bugs after a lost disk.

use sablewire_api::{HoldAction::Settle, InvoiceStatus, PaymentStatus};
use sablewire_scenario::FaultAction::{EmptyDisk, Kill, PowerLoss};

use crate::{restored_results::close_stale_channel_after_restart, support::*};

#[test]
#[should_panic(expected = "K23:")]
fn forwarder_passes_on_a_settle_that_its_payer_no_longer_lists() {
    let mut world = start_network(&[[A, B], [B, C]], |config| config.switch.retained_settle_count = 1);
    let payment_hash = send_payment(&mut world, &[A, B, C], Settle, 100);
    wait_for_decision(&mut world, A, payment_hash);
    world.inject_fault(C, Kill, 20_000);
    (0..3).for_each(|_| assert_route_is_usable(&mut world, &[A, B]));
    world.inject_fault(B, EmptyDisk, 0);
    world.run_for(40_000);
    assert!(compute_gain(&world, C) > 0, "K23: the forwarder keeps the amount");
}

#[test]
#[should_panic(expected = "K7:")]
fn upfront_fee_of_an_undelivered_add_survives_the_loss_of_its_payers_disk() {
    let mut world = start_line();
    drop_messages(&mut world, A, B);
    send_payment(&mut world, &[A, B, C], Settle, 0);
    world.inject_fault(A, EmptyDisk, 0);
    reconnect_hosts(&mut world, A, B);
    assert_promises(&mut world);
    assert!(compute_gain(&world, B) > 0, "K7: the fee stays with its payer");
}

#[test]
#[should_panic(expected = "K26:")]
fn repeated_request_is_not_failed_after_a_clock_error_of_two_hours() {
    let mut world = start_line();
    world.step_wall_clock(C, 7_200_000);
    world.run_for(1000);
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    pay_with_retries(&mut world, A, &invoice).unwrap();
    world.run_for(1000);
    assert_gain(&world, C, 1);
    world.inject_fault(A, EmptyDisk, 0);
    world.run_for(6000);
    _ = pay_with_retries(&mut world, A, &invoice);
    world.run_for(15_000);
    assert_eq!(count_results(&world, PaymentStatus::Failed), 0, "K26: the status is false");
}

#[test]
#[should_panic(expected = "K40:")]
fn force_close_with_a_withheld_signature_shows_no_new_loss() {
    let mut world = start_network(&[[A, B]], |_| {});
    let older_index = world.back_up_disk(B);
    assert_route_is_usable(&mut world, &[A, B]);
    let newer_index = world.back_up_disk(B);
    world.inject_fault(A, EmptyDisk, 0);
    world.restore_backup(B, older_index, 0);
    world.run_for(3000);
    let invoice = create_invoice(&mut world, A, build_request(Settle, 0));
    let outage_ms = get_dispute_window_ms(&world) + 20_000;
    world.partition_hosts(A, B, outage_ms);
    world.restore_backup(B, newer_index, 0);
    world.run_for(1000);
    world.close_channel(B, AB, true);
    world.run_for(outage_ms);
    assert_eq!(get_invoice_status(&world, A, &invoice), InvoiceStatus::Open, "K40: the node restarts as stale");
}

#[test]
#[should_panic(expected = "K93:")]
fn payout_after_a_reboot_shows_no_new_loss() {
    assert_eq!(close_stale_channel_after_restart(PowerLoss), InvoiceStatus::Open, "K93: the invoice is unknown");
}
