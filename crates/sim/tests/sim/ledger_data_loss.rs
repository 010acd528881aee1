//! The events of a ledger whose operator has accepted a loss of blocks.

use sablewire_api::{HoldAction, PaymentStatus};
use sablewire_proto::{
    HtlcId, Preimage, Scid,
    ledger::{ChannelRecord, Checkpoint, CheckpointStatement, LateSettle, LedgerEvent, LedgerRequest, Ownership},
    lock::Opening,
    proof::{SettledHtlc, Signed},
};
use sablewire_scenario::{FaultAction, NodeIndex};
use sablewire_sim::{LEDGER, Payload, World};
use sablewire_switch::{Output, Switch};

use crate::support::*;

fn deliver_event(switch: &mut Switch, reset_count: u64, event: LedgerEvent) {
    let statement = Signed::without_signature(CheckpointStatement { checkpoint: Checkpoint::default(), reset_count });
    switch.record_ledger_checkpoint(&statement, &event);
    switch.handle_ledger_event(event);
}

/// Connects `switch` to a ledger with `reset_count`, whose late settles for it have `htlc_ids`.
pub fn deliver_late_settles(switch: &mut Switch, reset_count: u64, htlc_ids: &[u64]) {
    let grant = LedgerEvent::Ownership(Ownership::Granted(switch.get_grant().unwrap().clone()));
    switch.handle_ledger_connected();
    deliver_event(switch, reset_count, grant);
    let first_index = commit_and_take_outputs(switch).into_iter().find_map(|output| match output {
        Output::Ledger(LedgerRequest::Subscribe { late_settle_count, .. }) => Some(late_settle_count),
        _ => None,
    });
    let (first_index, opening) = (first_index.unwrap(), Opening::plain(Preimage([7; 32])));
    let settles = htlc_ids.iter().skip(first_index as usize).map(|&id| LateSettle {
        scid: AB,
        htlc: SettledHtlc { id: HtlcId(id), amount: AMOUNT, expiry: EXPIRY, opening },
    });
    switch.handle_ledger_event(LedgerEvent::LateSettles { first_index, settles: settles.collect() });
}

/// Restarts `node`, drops the ledger's events until its list of channels, and returns that list.
pub fn restart_without_channel_list(world: &mut World, node: NodeIndex) -> Vec<ChannelRecord> {
    let events = capture_messages(world, move |envelope| {
        envelope.target == node
            && matches!(&envelope.payload, Payload::Event(event) if !matches!(event, LedgerEvent::Ownership(_)))
    });
    let find_records = || {
        events.borrow().iter().find_map(|event| match event {
            Payload::Event(LedgerEvent::Channels(records)) => Some(records.clone()),
            _ => None,
        })
    };
    world.inject_fault(node, FaultAction::Kill, 0);
    wait_until(world, |_| find_records().is_some());
    world.set_interceptor(|_, _| true);
    find_records().unwrap()
}

/// Restarts `node`, and delivers a list of channels without `scid` to it.
fn undo_channel_open(world: &mut World, node: NodeIndex, scid: Scid) {
    let mut records = restart_without_channel_list(world, node);
    records.retain(|record| record.scid != scid);
    world.execute_command(node, |switch| deliver_event(switch, 1, LedgerEvent::Channels(records))).unwrap();
    // The simulated ledger still has the channel, so its later lists are filtered too.
    world.set_interceptor(move |_, envelope| {
        if let Payload::Event(LedgerEvent::Channels(records)) = &mut envelope.payload {
            records.retain(|record| record.scid != scid);
        }
        true
    });
    reconnect_hosts(world, node, LEDGER);
}

#[test]
fn each_late_settle_is_booked_once_whatever_its_index_after_a_loss() {
    for (htlc_ids, expected_count) in [(&[1, 4][..], 4), (&[1, 4, 5, 2], 5), (&[1, 3, 2], 3)] {
        let check_totals = |switch: &mut Switch| {
            deliver_late_settles(switch, 0, &[1, 2, 3]);
            deliver_late_settles(switch, 1, htlc_ids);
            assert_eq!(switch.totals().received_late_settle_count, expected_count, "htlc_ids {htlc_ids:?}");
            assert_eq!(switch.totals().surplus_msat.0, expected_count * AMOUNT.0);
        };
        start_line().execute_command(B, check_totals).unwrap();
    }
}

#[test]
fn unconfirmed_settle_in_an_undone_channel_has_an_unknown_outcome() {
    let mut world = start_line();
    let payment_hash = send_payment(&mut world, &[A, B], HoldAction::Settle, 100);
    wait_for_decision(&mut world, A, payment_hash);
    world.inject_fault(B, FaultAction::Kill, 60_000);
    world.run_for(100);
    restart_without_channel_list(&mut world, A);
    let check_payment = |switch: &mut Switch| {
        deliver_event(switch, 1, LedgerEvent::Channels(Vec::new()));
        commit_and_take_outputs(switch);
        let payment = switch.find_payment_by_hash(&payment_hash).unwrap();
        assert_eq!(
            (payment.status, payment.failure_reason.as_deref()),
            (PaymentStatus::Pending, Some("outcome_unknown"))
        );
    };
    world.execute_command(A, check_payment).unwrap();
}

#[test]
fn payment_whose_first_channel_is_undone_fails_only_without_a_forwarder() {
    for (path, status, reason) in
        [(&[A, B][..], PaymentStatus::Failed, "expired"), (&[A, B, C], PaymentStatus::Pending, "outcome_unknown")]
    {
        let mut world = start_line();
        let invoice = send_held_payment(&mut world, path, 10_000);
        wait_for_acknowledgement(&mut world, A, AB);
        world.partition_hosts(A, B, 300_000);
        undo_channel_open(&mut world, A, AB);
        world.run_for(5000);
        assert_result(&world, A, invoice.payment_hash, status, reason);
    }
}

#[test]
fn forward_into_an_undone_channel_waits_for_the_registry() {
    for (action, status) in [(HoldAction::Settle, PaymentStatus::Settled), (HoldAction::Fail, PaymentStatus::Failed)] {
        let mut world = start_network(&[[A, B], [B, C], [C, D]], |config| config.is_checked = false);
        let payment_hash = send_payment(&mut world, &[A, B, C, D], action, 10_000);
        world.partition_hosts(B, C, 300_000);
        undo_channel_open(&mut world, B, BC);
        wait_until(&mut world, |world| get_status(world, A, payment_hash) != PaymentStatus::Pending);
        assert_eq!(get_status(&world, A, payment_hash), status);
        wait_until(&mut world, |world| get_info(world, B).pending_htlc_count == 0);
    }
}

#[test]
fn lost_forward_into_an_undone_channel_waits_for_the_registry() {
    for (action, status) in [(HoldAction::Settle, PaymentStatus::Settled), (HoldAction::Fail, PaymentStatus::Failed)] {
        let mut world = start_network(&[[A, B], [B, C], [C, D]], |config| config.is_checked = false);
        let payment_hash = send_payment(&mut world, &[A, B, C, D], action, 10_000);
        world.partition_hosts(B, C, 300_000);
        world.partition_hosts(A, B, 3000);
        world.set_interceptor(|_, envelope| {
            if let Payload::Event(LedgerEvent::Channels(records)) = &mut envelope.payload {
                records.retain(|record| record.scid != BC);
            }
            true
        });
        world.inject_fault(B, FaultAction::EmptyDisk, 0);
        wait_until(&mut world, |world| is_synced(world, B));
        world.execute_command(B, |switch| deliver_event(switch, 1, LedgerEvent::Channels(Vec::new()))).unwrap();
        wait_until(&mut world, |world| get_status(world, A, payment_hash) != PaymentStatus::Pending);
        assert_eq!(get_status(&world, A, payment_hash), status);
        wait_until(&mut world, |world| get_info(world, B).pending_htlc_count == 0);
    }
}
