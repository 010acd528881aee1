//! The feeds of settlements and of payment results, and the labels of invoices.

use sablewire_api::{
    CommandError, HoldAction::*, InvoiceRequest, InvoiceStatus, InvoiceView, ListQuery, PaymentStatus,
};
use sablewire_proto::{Msat, PaymentHash};
use sablewire_scenario::{FaultAction::*, Scenario};
use sablewire_sim::World;

use crate::support::*;

fn start_archiving_line() -> World {
    start_network(&[[A, B], [B, C]], |config| (config.switch.result_batch_size, config.wal.min_record_count) = (2, 1))
}

/// Returns the settled hashes from `index` on and the number of warnings, and advances `index`.
fn consume_settlements(world: &mut World, index: &mut u64) -> (Vec<PaymentHash>, usize) {
    let page = world.execute_command(C, |switch| switch.read_settlements(*index, 100)).unwrap();
    *index = page.next_index.unwrap();
    (page.items.iter().map(|view| view.invoice.payment_hash).collect(), page.warnings.len())
}

fn settle_payments(world: &mut World, count: usize) -> Vec<PaymentHash> {
    let hashes = (0..count).map(|_| send_payment(world, &[A, B, C], Settle, 0)).collect();
    world.run_for(1000);
    hashes
}

fn create_labelled_invoice(world: &mut World, label: &str, amount_msat: Msat) -> Result<InvoiceView, CommandError> {
    let request = InvoiceRequest { label: Some(label.into()), amount_msat, ..InvoiceRequest::default() };
    world.execute_command(C, |switch| switch.create_invoice(request)).unwrap()
}

#[test]
fn settlements_are_consecutive_in_their_own_order_across_restarts() {
    let (mut world, mut index) = (start_archiving_line(), 0);
    let invoices = [(); 9].map(|()| create_invoice(&mut world, C, build_request(Settle, 0)));
    for invoice in invoices.iter().rev() {
        pay_invoice(&mut world, &[A, B, C], invoice, None);
        world.run_for(1000);
        assert_eq!(consume_settlements(&mut world, &mut index), (vec![invoice.payment_hash], 0));
        world.inject_fault(C, Kill, 0);
        world.run_for(1000);
    }
    assert_eq!(index, 9);
    assert!(world.find_switch(C).unwrap().list_result_segments().next().is_some());
    let expected = Vec::from_iter(invoices.iter().rev().map(|invoice| invoice.payment_hash));
    assert_eq!(consume_settlements(&mut world, &mut 0), (expected, 0));
    assert_promises(&mut world);
}

#[test]
fn consumer_misses_no_settlement_after_a_data_loss_and_is_warned_once() {
    for restore in list_restores().map(Some).chain([None]) {
        let (mut world, mut index) = (start_archiving_line(), 0);
        settle_payments(&mut world, 3);
        world.back_up_disk(C);
        settle_payments(&mut world, 5);
        assert_eq!(consume_settlements(&mut world, &mut index).0.len(), 8);
        match restore {
            Some(restore) => restore_disk(&mut world, C, restore, 0),
            None => world.inject_fault(C, EmptyDisk, 0),
        }
        world.run_for(3000);
        for warning_count in [1, 0] {
            let expected = settle_payments(&mut world, 2);
            assert_eq!(consume_settlements(&mut world, &mut index), (expected, warning_count));
            world.inject_fault(C, Kill, 0);
            world.run_for(1000);
        }
        assert_promises(&mut world);
    }
}

#[test]
fn result_index_is_not_reused_after_a_hidden_rollback_and_a_crash_before_the_first_write() {
    let fail_payment = |world: &mut World| {
        let invoice = create_invoice(world, C, InvoiceRequest { amount_msat: DEPOSIT + DEPOSIT, ..Default::default() });
        pay_with_retries(world, A, &invoice).unwrap();
        wait_for_status(world, A, invoice.payment_hash, PaymentStatus::Failed);
        world.find_switch(A).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap().result_index.unwrap()
    };
    // The seed decides whether the machine also reboots at the crash.
    for seed in 0..8 {
        let mut world = start_scenario(&Scenario { seed, ..build_scenario(&[[A, B], [B, C]]) }, |_| {});
        world.back_up_disk(A);
        let lost_index = fail_payment(&mut world);
        restore_disk(&mut world, A, Restore::HiddenRollback, 50);
        world.get_disk(A).set_crash_point(Some(0));
        world.run_for(5000);
        assert!(fail_payment(&mut world) > lost_index, "seed {seed}");
        assert_promises(&mut world);
    }
}

#[test]
fn payment_results_follow_their_resolution_and_include_failures() {
    let mut world = start_archiving_line();
    let cases = [(Settle, 900), (Fail, 600), (Settle, 300), (Fail, 0)];
    let hashes = cases.map(|(action, hold_ms)| send_payment(&mut world, &[A, B, C], action, hold_ms));
    world.run_for(2000);
    world.inject_fault(A, PowerLoss, 0);
    world.run_for(1000);
    let page = world.find_switch(A).unwrap().read_payment_results(1, 2);
    let results = Vec::from_iter(page.items.iter().map(|view| (view.payment_hash, view.status)));
    assert_eq!(results, [(hashes[2], PaymentStatus::Settled), (hashes[1], PaymentStatus::Failed)]);
    assert_eq!(page.next_index, Some(3));
    assert_promises(&mut world);
}

#[test]
fn label_returns_its_invoice_from_memory_and_from_the_archive() {
    let mut world = start_archiving_line();
    let first = create_labelled_invoice(&mut world, "order 1", AMOUNT).unwrap();
    assert_eq!(create_labelled_invoice(&mut world, "order 1", AMOUNT).unwrap(), first);
    pay_invoice(&mut world, &[A, B, C], &first.invoice, None);
    settle_payments(&mut world, 4);
    world.inject_fault(C, PowerLoss, 0);
    world.run_for(1000);
    let repeat = create_labelled_invoice(&mut world, "order 1", AMOUNT).unwrap();
    assert_eq!((repeat.invoice, repeat.status), (first.invoice, InvoiceStatus::Settled));
    let result = create_labelled_invoice(&mut world, "order 1", Msat(5));
    assert!(matches!(result, Err(CommandError::Conflict(message)) if message.contains("another amount_msat")));
    for label in [String::new(), "x".repeat(129)] {
        assert!(matches!(create_labelled_invoice(&mut world, &label, AMOUNT), Err(CommandError::InvalidArgument(_))));
    }
    let request = InvoiceRequest { label: Some("order 2".into()), ..build_request(Settle, 0) };
    let result = world.execute_command(C, |switch| switch.create_invoices(vec![request; 2])).unwrap();
    assert!(matches!(result, Err((1, CommandError::Conflict(_)))));
    assert_eq!(world.find_switch(C).unwrap().find_invoice_by_label("order 2"), None);
}

#[test]
fn payment_outlasts_a_restart_of_its_receiver_and_fails_soon_if_that_stays_down() {
    for (channel_count, outage_ms) in combine_cases([1, 2, 12], [50, 1900, 60_000]) {
        // Each channel of the shop C has a forwarder of its own.
        let forwarders = [B].into_iter().chain(D..).take(channel_count);
        let mut world = start_network(&Vec::from_iter(forwarders.flat_map(|node| [[A, node], [node, C]])), |_| {});
        let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
        world.inject_fault(C, Kill, outage_ms);
        world.run_for(20);
        pay_with_retries(&mut world, A, &invoice).unwrap();
        world.run_for(2500);
        let expected = if outage_ms < 2000 { PaymentStatus::Settled } else { PaymentStatus::Failed };
        assert_eq!(get_status(&world, A, invoice.payment_hash), expected);
        assert_promises(&mut world);
    }
}

#[test]
fn payments_that_fill_the_channel_of_a_restarted_receiver_wait_for_its_slots() {
    let mut scenario = build_scenario(&[[A, B], [B, C]]);
    scenario.topology.channels[1].policies[0].max_htlc_count = 4;
    let mut world = World::new(&scenario, start_line().config.clone()).unwrap();
    let invoices = [(); 8].map(|()| create_invoice(&mut world, C, build_request(Settle, 50)));
    world.inject_fault(C, Kill, 500);
    world.run_for(20);
    invoices.iter().for_each(|invoice| _ = pay_with_retries(&mut world, A, invoice).unwrap());
    world.run_for(2500);
    assert_eq!(count_results(&world, PaymentStatus::Settled), invoices.len());
    assert_promises(&mut world);
}

#[test]
fn retries_that_fill_the_senders_own_channel_wait_for_its_slots() {
    let mut scenario = build_scenario(&[[A, B], [B, C]]);
    scenario.topology.channels[0].policies[0].max_htlc_count = 4;
    let mut world = World::new(&scenario, start_line().config.clone()).unwrap();
    let invoices = [(); 8].map(|()| create_invoice(&mut world, C, build_request(Settle, 300)));
    world.inject_fault(C, Kill, 500);
    for invoice in &invoices {
        world.run_for(20);
        pay_with_retries(&mut world, A, invoice).unwrap();
    }
    world.run_for(2500);
    assert_eq!(count_results(&world, PaymentStatus::Settled), invoices.len());
    assert_promises(&mut world);
}

#[test]
fn time_ranges_of_invoices_equal_a_filter_across_files_restarts_and_clock_steps() {
    let mut world = start_archiving_line();
    for step_ms in [0, -2500, 0, 700] {
        world.step_wall_clock(C, step_ms);
        for action in [Settle, Fail, Settle, Wait, Settle] {
            send_payment(&mut world, &[A, B, C], action, 0);
            world.run_for(300);
        }
        world.inject_fault(C, Kill, 0);
        world.run_for(500);
        let switch = world.find_switch(C).unwrap();
        let times = Vec::from_iter(switch.list_invoices(0).map(|view| Some(view.invoice.created_at_ms)).chain([None]));
        let statuses = [None, Some(InvoiceStatus::Settled), Some(InvoiceStatus::Cancelled)];
        let orders = [false, true].map(|reverse| statuses.map(|status| (reverse, status))).concat();
        for ((start_ms, end_ms), (reverse, status)) in combine_cases(combine_cases(times.clone(), times), orders) {
            let query = ListQuery { start_ms, end_ms, reverse, status, ..ListQuery::default() };
            let mut expected = Vec::from_iter(
                switch.list_invoices(0).filter(|view| query.matches(&view.status, view.invoice.created_at_ms)),
            );
            if reverse {
                expected.reverse();
            }
            assert_eq!(switch.query_invoices(&query).items, expected);
        }
    }
}

/// Each payment to E, which its peer cannot reach, renews the period in which the sender waits for its own slots.
#[test]
fn failures_towards_another_node_delay_a_payment_on_a_full_channel_by_at_most_ten_seconds() {
    let mut scenario = build_scenario(&[[A, B], [B, C], [A, D], [D, E]]);
    scenario.topology.channels[0].policies[0].max_htlc_count = 1;
    let mut world = start_scenario(&scenario, |_| {});
    send_held_payment(&mut world, &[A, B, C], 40_000);
    let other_invoices = [(); 12].map(|()| create_invoice(&mut world, E, build_request(Settle, 0)));
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    world.partition_hosts(D, E, 20_000);
    for (index, other_invoice) in other_invoices.iter().enumerate() {
        pay_with_retries(&mut world, A, other_invoice).unwrap();
        world.run_for(1000);
        match index {
            0 => drop(pay_with_retries(&mut world, A, &invoice).unwrap()),
            5 => assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Pending),
            _ => {}
        }
    }
    assert_result(&world, A, invoice.payment_hash, PaymentStatus::Failed, "channel_congested");
    assert_promises(&mut world);
}
