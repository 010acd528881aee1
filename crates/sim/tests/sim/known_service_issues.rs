//! Expected failures, as in `known_issues`, for reports after an upgrade, delays, refusals and memory.

use sablewire_api::{
    HoldAction::{Settle, Wait},
    PaymentStatus,
};
use sablewire_proto::{HtlcId, Tick, wire::PeerMessage};
use sablewire_scenario::{
    FaultAction::{Kill, Pause, PowerLoss},
    NodeIndex,
};
use sablewire_sim::{LEDGER, World};
use sablewire_store::Wal;

use crate::{
    ledger_data_loss::{deliver_late_settles, restart_without_channel_list},
    restarts::start_full_line,
    support::*,
};

/// Kills `node`, and removes the entry with `fields` from its disk, as if it had storage format 3.
fn remove_stored_entry(world: &mut World, node: NodeIndex, fields: &[u8]) {
    let mut snapshot = world.find_switch(node).unwrap().encode_snapshot();
    let offset = snapshot.windows(fields.len()).rposition(|bytes| bytes == fields).unwrap();
    // The byte before the fields is the entry's variant.
    snapshot.drain(offset - 1..offset + fields.len());
    world.inject_fault(node, Kill, 1);
    let (mut wal, _) = Wal::open_storage(world.get_disk(node).clone(), world.config.wal, 0).unwrap();
    wal.write_snapshot(&snapshot).unwrap();
}

/// B fails a forward whose settle arrives later. `after_failure` runs between the two.
fn settle_failed_forward(after_failure: impl FnOnce(&mut World)) -> World {
    let mut world = start_network(&[[A, B], [B, C]], |config| config.is_checked = false);
    let payment_hash = send_payment(&mut world, &[A, B, C], Settle, 500);
    drop_messages(&mut world, A, B);
    wait_for_decision(&mut world, A, payment_hash);
    for (node, outage_ms) in [(A, 300 * TICK_MS), (B, 0), (C, 300 * TICK_MS)] {
        world.inject_fault(node, PowerLoss, outage_ms);
    }
    reconnect_hosts(&mut world, A, B);
    world.run_for(200 * TICK_MS);
    assert_eq!(get_totals(&world, B).failed_forward_count, 1);
    after_failure(&mut world);
    world.run_for(300 * TICK_MS);
    assert_eq!(get_totals(&world, B).settled_forward_count, 1);
    world
}

#[test]
#[should_panic(expected = "K102:")]
fn forward_whose_failure_predates_the_upgrade_has_one_event() {
    let control = settle_failed_forward(|_| {});
    assert_eq!(get_totals(&control, B).failed_forward_count, 0);
    let failed_event = &control.find_switch(B).unwrap().get_superseded_forwards()[&1];
    let fields = borsh::to_vec(&(AB, HtlcId(0), failed_event)).unwrap();
    let world = settle_failed_forward(|world| remove_stored_entry(world, B, &fields));
    assert_eq!(get_totals(&world, B).failed_forward_count, 0, "K102: the forward is both failed and settled");
}

#[test]
#[should_panic(expected = "K251:")]
fn late_settle_that_replaced_an_undone_one_before_the_upgrade_is_booked() {
    let mut world = start_network(&[[A, B]], |config| config.is_checked = false);
    world.execute_command(B, |switch| deliver_late_settles(switch, 0, &[1])).unwrap();
    // The next index, whether earlier settles are undone, and the keys of the booked ones.
    remove_stored_entry(&mut world, B, &borsh::to_vec(&(1_u64, false, vec![(AB, HtlcId(1))])).unwrap());
    restart_without_channel_list(&mut world, B);
    assert_eq!(get_totals(&world, B).received_late_settle_count, 1);
    world.execute_command(B, |switch| deliver_late_settles(switch, 1, &[7])).unwrap();
    assert_eq!(get_totals(&world, B).received_late_settle_count, 2, "K251: the late settle is not booked");
}

#[test]
#[should_panic(expected = "K144:")]
fn full_channel_refuses_a_retransmitted_add_after_a_reboot() {
    let (mut world, payment_hash) = start_full_line();
    world.inject_fault(B, PowerLoss, 0);
    reconnect_hosts(&mut world, A, B);
    wait_until(&mut world, |world| is_synced(world, B) && get_totals(world, B).incoming_add_count == 1);
    world.run_for(3000);
    assert_ne!(get_status(&world, A, payment_hash), PaymentStatus::Pending, "K144: the add waits");
}

#[test]
#[should_panic(expected = "K247:")]
fn payment_with_a_given_expiry_passes_a_forwarder_that_reconnects_late() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    world.run_for(100);
    world.inject_fault(LEDGER, Kill, 22_000);
    world.partition_hosts(B, LEDGER, 24_000);
    world.run_for(10_000);
    pay_invoice(&mut world, &[A, B, C], &invoice, Some(Tick(150)));
    world.run_for(20_000);
    assert_promises(&mut world);
    let payment = world.find_switch(A).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap();
    assert_eq!(payment.failure_reason, None, "K247: the payment has failed");
}

/// Returns the `late_failure_count` of B, whose payee cancels `delay_ticks` into a pause of the ledger before the expiry.
fn count_late_failures(delay_ticks: u64) -> u64 {
    let mut world = start_line();
    let payment_hash = send_payment(&mut world, &[A, B, C], Wait, 0);
    let expiry = get_lock(&world, A, AB).expiry;
    wait_for_tick(&mut world, Tick(expiry.0 - 60));
    world.inject_fault(LEDGER, Pause, 100 * TICK_MS);
    world.run_for(delay_ticks * TICK_MS);
    cancel_invoice(&mut world, C, payment_hash);
    wait_for_status(&mut world, A, payment_hash, PaymentStatus::Failed);
    assert!(world.get_ledger_state().tick() < expiry);
    get_totals(&world, B).late_failure_count
}

#[test]
#[should_panic(expected = "K323:")]
fn timely_failure_in_a_pause_of_the_ledger_is_not_counted_as_late() {
    assert_eq!(count_late_failures(10), 0);
    assert_eq!(count_late_failures(80), 0, "K323: the failure is counted as late");
}

fn is_released_before_expiry(is_disk_full: bool) -> bool {
    let mut world = start_line();
    let payment_hash = send_payment(&mut world, &[A, B, C], Wait, 0);
    let expiry = get_lock(&world, A, AB).expiry;
    let messages = record_messages(&mut world, B, A);
    world.get_disk(B).set_full(is_disk_full);
    wait_for_tick(&mut world, expiry.saturating_add(1));
    let is_released = messages.borrow().iter().any(|message| matches!(message, PeerMessage::Release { .. }));
    world.get_disk(B).set_full(false);
    wait_for_status(&mut world, A, payment_hash, PaymentStatus::Failed);
    is_released
}

/// A full disk stands for an overload or a host daemon's outage, which the simulator lacks.
#[test]
#[should_panic(expected = "K3:")]
fn forwarder_that_cannot_write_fails_its_htlc_before_the_expiry() {
    assert!(is_released_before_expiry(false));
    assert!(is_released_before_expiry(true), "K3: the HTLC outlasts its expiry");
}

/// The size of the snapshot stands for the live memory. The limit is that of `experiment steady-load`.
#[test]
#[should_panic(expected = "K5:")]
fn state_of_a_hub_is_level_in_the_last_third_of_a_run() {
    let (leaves, payment_count) = ([A, C, D, E], 200);
    let mut world = start_network(&leaves.map(|leaf| [leaf, B]), |config| config.is_checked = false);
    let [_, previous_size, size] = [(); 3].map(|()| {
        for index in 0..payment_count {
            assert_route_is_usable(&mut world, &[leaves[index % 4], B, leaves[(index + 1) % 4]]);
        }
        world.find_switch(B).unwrap().encode_snapshot().len()
    });
    let growth_bytes = size.saturating_sub(previous_size) / payment_count;
    assert!(growth_bytes <= 31, "K5: the state grows by {growth_bytes} bytes per payment");
}
