//! Finished payments and invoices in the archives: retention, failed writes and data loss.

use sablewire_api::{
    CommandError, HoldAction::*, InvoiceRequest, InvoiceStatus, ListQuery, PaymentOptions, PaymentStatus, PaymentView,
};
use sablewire_proto::{Preimage, invoice::Invoice};
use sablewire_scenario::{FaultAction::*, NodeIndex};
use sablewire_sim::{LEDGER, World};

use crate::support::*;

const EXPIRY_MS: u64 = 2000;

fn create_short_invoice(world: &mut World, receiver: NodeIndex) -> Invoice {
    create_invoice(world, receiver, InvoiceRequest { expiry_ms: Some(EXPIRY_MS), ..build_request(Settle, 0) })
}

fn pay_with_key(world: &mut World, invoice: &Invoice, key: &str) -> Result<PaymentView, CommandError> {
    let options = PaymentOptions { idempotency_key: Some(key.into()), ..PaymentOptions::default() };
    world.execute_command(A, |switch| switch.send_payment(invoice.clone(), options)).unwrap()
}

fn get_repeated_status(world: &mut World, invoice: &Invoice, key: &str) -> Option<PaymentStatus> {
    match pay_with_key(world, invoice, key) {
        Err(CommandError::Conflict(_)) => None,
        result => Some(result.unwrap().status),
    }
}

fn count_segments(world: &World, node: NodeIndex) -> usize {
    world
        .find_switch(node)
        .unwrap()
        .list_result_segments()
        .filter(|segment| !segment.file_name().starts_with("movements"))
        .count()
}

#[test]
fn flood_of_failures_stays_within_its_limit_and_changes_no_result() {
    let mut world = start_network(&[[A, B]], |config| {
        (config.switch.result_batch_size, config.switch.max_unpaid_results_mib, config.wal.min_record_count) =
            (1, 1, 1);
    });
    let [paid, probed] = [(); 2].map(|()| create_short_invoice(&mut world, B));
    let rejected = create_invoice(&mut world, B, build_request(Fail, 0));
    pay_with_key(&mut world, &paid, "paid").unwrap();
    pay_with_key(&mut world, &rejected, "rejected").unwrap();
    world.run_for(2 * EXPIRY_MS);
    pay_with_key(&mut world, &probed, "probed").unwrap();
    for _ in 0..100 {
        world.run_for(50);
        world.execute_command(A, |switch| {
            for number in 0..100 {
                let invoice = Invoice { payment_hash: Preimage([number; 32]).compute_hash(), ..probed.clone() };
                switch.send_payment(invoice, PaymentOptions::default()).unwrap();
            }
        });
    }
    for _ in 0..2 {
        world.run_for(10_000);
        let statuses = [(&paid, "paid"), (&rejected, "rejected"), (&probed, "probed")]
            .map(|(invoice, key)| get_repeated_status(&mut world, invoice, key));
        assert_eq!(statuses, [Some(PaymentStatus::Settled), Some(PaymentStatus::Failed), None]);
        let switch = world.find_switch(A).unwrap();
        assert_eq!(switch.list_payments(9000).map(|view| view.index).collect::<Vec<_>>(), Vec::from_iter(9000..10_003));
        assert!(switch.encode_snapshot().len() < 8 << 10);
        let segment_bytes: u64 = switch.list_result_segments().map(|segment| segment.get_file().unwrap().1).sum();
        assert!(segment_bytes <= 1 << 20, "{segment_bytes} bytes");
        // Without retention, the failures take 2.4 MiB. Obsolete files stay until the next snapshot.
        let file_bytes: usize = world.get_disk(A).result_directory().list_files().values().map(|file| file.len()).sum();
        assert!(file_bytes < 2 << 20, "{file_bytes} bytes");
        world.inject_fault(A, PowerLoss, 0);
    }
}

#[test]
fn dropped_settled_payment_gives_a_conflict() {
    let mut world = start_network(&[[A, B]], |config| {
        (config.switch.result_batch_size, config.switch.max_paid_results_mib) = (1, 0);
        (config.wal.min_log_bytes, config.wal.min_record_count) = (0, 1);
    });
    let invoice = create_short_invoice(&mut world, B);
    pay_with_key(&mut world, &invoice, "key").unwrap();
    world.run_for(EXPIRY_MS / 2);
    assert_eq!(get_repeated_status(&mut world, &invoice, "key"), Some(PaymentStatus::Settled));
    for _ in 0..10 {
        world.inject_fault(A, Kill, 0);
        world.run_for(EXPIRY_MS);
        let other_invoice = create_short_invoice(&mut world, B);
        pay_with_retries(&mut world, A, &other_invoice).unwrap();
        world.run_for(5000);
        assert!(matches!(get_repeated_status(&mut world, &invoice, "key"), Some(PaymentStatus::Settled) | None));
    }
    assert_eq!(world.find_switch(A).unwrap().find_payment("key"), None);
    assert!(matches!(pay_with_retries(&mut world, A, &invoice), Err(CommandError::Conflict(_))));
    world.step_wall_clock(A, -3_600_000);
    assert_eq!(get_repeated_status(&mut world, &invoice, "key"), None);
}

#[test]
fn results_stay_in_memory_until_their_file_can_be_written() {
    let mut world = start_network(&[[A, B]], |config| config.switch.result_batch_size = 1);
    world.get_disk(A).set_result_write_fault(true);
    let payment_hash = send_payment(&mut world, &[A, B], Settle, 0);
    for expected_segment_count in [0, 1] {
        world.run_for(10_000);
        assert_eq!(count_segments(&world, A), expected_segment_count);
        assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Settled);
        world.get_disk(A).set_result_write_fault(false);
    }
    assert_promises(&mut world);
}

#[test]
fn invoice_that_a_lost_period_settled_does_not_stay_cancelled() {
    for restore in list_restores() {
        let mut world = start_network(&[[A, B]], |config| config.switch.result_batch_size = 1);
        let expired = create_short_invoice(&mut world, B);
        world.run_for(10_000);
        assert_eq!(count_segments(&world, B), 1);
        let paid = create_short_invoice(&mut world, B);
        world.back_up_disk(B);
        pay_invoice(&mut world, &[A, B], &paid, None);
        world.run_for(2 * EXPIRY_MS);
        world.partition_hosts(A, B, 20_000);
        restore_disk(&mut world, B, restore, 0);
        world.run_for(25_000);
        assert_promises(&mut world);
        let statuses = [&expired, &paid].map(|invoice| get_invoice_status(&world, B, invoice));
        assert_eq!(statuses, [InvoiceStatus::Cancelled, InvoiceStatus::OutcomeUnknown]);
    }
}

#[test]
fn status_filters_find_archived_unknown_outcomes_across_restarts() {
    let mut world = start_network(&[[A, B]], |config| {
        (config.switch.result_batch_size, config.wal.min_record_count) = (1, 1);
    });
    send_payment(&mut world, &[A, B], Settle, 0);
    world.run_for(1000);
    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    world.back_up_disk(B);
    pay_invoice(&mut world, &[A, B], &invoice, None);
    world.run_for(1000);
    restore_disk(&mut world, B, Restore::Backup, 0);
    for _ in 0..2 {
        for _ in 0..20 {
            world.run_for(1000);
            send_payment(&mut world, &[A, B], Settle, 0);
        }
        for reverse in [false, true] {
            let query = ListQuery { status: Some(InvoiceStatus::OutcomeUnknown), reverse, ..ListQuery::default() };
            let items = world.find_switch(B).unwrap().query_invoices(&query).items;
            assert_eq!(Vec::from_iter(items.iter().map(|view| view.invoice.payment_hash)), [invoice.payment_hash]);
        }
        world.inject_fault(B, Kill, 0);
    }
}

#[test]
fn expired_invoices_wait_for_the_ledger_and_leave_room_for_new_ones() {
    let mut world = start_network(&[[A, B]], |config| config.switch.history_limit = 1);
    let invoices = [(); 4].map(|()| create_short_invoice(&mut world, B));
    world.partition_hosts(B, LEDGER, 3 * EXPIRY_MS);
    world.inject_fault(B, Kill, 0);
    for expected_status in [InvoiceStatus::Open, InvoiceStatus::Cancelled] {
        world.run_for(2 * EXPIRY_MS);
        create_invoice(&mut world, B, build_request(Settle, 0));
        assert!(invoices.iter().all(|invoice| get_invoice_status(&world, B, invoice) == expected_status));
    }
}

#[test]
fn receiver_without_its_result_files_reports_an_unknown_outcome() {
    let mut world = start_network(&[[A, B], [B, C]], |config| {
        (config.switch.result_batch_size, config.wal.min_log_bytes, config.wal.min_record_count) = (1, 0, 1);
    });
    let invoice = create_invoice(&mut world, B, build_request(Settle, 0));
    pay_invoice(&mut world, &[A, B], &invoice, None);
    for _ in 0..20 {
        world.run_for(500);
        assert_route_is_usable(&mut world, &[A, B]);
    }
    for expected_reason in ["invoice_already_paid", "invoice_outcome_unknown"] {
        pay_invoice(&mut world, &[C, B], &invoice, None);
        world.run_for(1000);
        assert_result(&world, C, invoice.payment_hash, PaymentStatus::Failed, expected_reason);
        world.inject_fault(B, Kill, 0);
        let directory = world.get_disk(B).result_directory();
        directory.list_files().keys().for_each(|name| directory.delete_file(name));
        world.run_for(1000);
    }
    let request = InvoiceRequest { payment_hash: Some(invoice.payment_hash), ..build_request(Wait, 0) };
    let result = world.execute_command(B, |switch| switch.create_invoices(vec![request])).unwrap();
    assert!(matches!(result, Err((0, CommandError::Conflict(_)))), "{result:?}");
}

#[test]
fn corrected_clock_expires_invoices_and_drops_results_after_a_start_in_the_past() {
    for offset_ms in [60_000, 30 * 86_400_000] {
        let mut world = start_network(&[[A, B]], |config| {
            (config.switch.result_batch_size, config.switch.max_paid_results_mib) = (1, 0);
        });
        let unpaid = create_short_invoice(&mut world, B);
        let unexpired = create_invoice(&mut world, B, build_request(Settle, 0));
        world.set_clock_skew(B, -offset_ms, 0);
        world.inject_fault(B, Kill, 0);
        world.run_for(500);
        world.step_wall_clock(B, offset_ms);
        let paid = [(); 2].map(|()| {
            let invoice = create_short_invoice(&mut world, B);
            pay_with_retries(&mut world, A, &invoice).unwrap();
            world.run_for(EXPIRY_MS / 2);
            assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Settled);
            world.run_for(EXPIRY_MS);
            invoice
        });
        assert_eq!(get_invoice_status(&world, B, &unpaid), InvoiceStatus::Cancelled);
        assert_eq!(get_invoice_status(&world, B, &unexpired), InvoiceStatus::Open);
        assert!(world.find_switch(B).unwrap().find_invoice(&paid[0].payment_hash).is_none());
    }
}

/// K165.
#[test]
#[should_panic(expected = "the expiry is late")]
fn correction_that_is_shorter_than_the_downtime_expires_invoices() {
    let mut world = start_network(&[[A, B]], |_| {});
    world.set_clock_skew(B, -2 * EXPIRY_MS as i64, 0);
    world.inject_fault(B, Kill, 4 * EXPIRY_MS);
    world.run_for(5 * EXPIRY_MS);
    let invoice = create_short_invoice(&mut world, B);
    world.step_wall_clock(B, 2 * EXPIRY_MS as i64);
    world.run_for(EXPIRY_MS / 2);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Cancelled, "the expiry is late");
}
