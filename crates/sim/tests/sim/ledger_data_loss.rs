//! The events of a ledger whose operator has accepted a loss of blocks.

use sablewire_api::{HoldAction, PaymentStatus};
use sablewire_proto::{
    HtlcId, Preimage,
    ledger::{Checkpoint, CheckpointStatement, LateSettle, LedgerEvent, LedgerRequest, Ownership},
    lock::Opening,
    proof::{SettledHtlc, Signed},
};
use sablewire_scenario::FaultAction;
use sablewire_sim::Payload;
use sablewire_switch::{Output, Switch};

use crate::support::*;

fn deliver_event(switch: &mut Switch, reset_count: u64, event: LedgerEvent) {
    let statement = Signed::without_signature(CheckpointStatement { checkpoint: Checkpoint::default(), reset_count });
    switch.record_ledger_checkpoint(&statement, &event);
    switch.handle_ledger_event(event);
}

/// Connects `switch` to a ledger with `reset_count`, whose late settles for it have `htlc_ids`.
fn deliver_late_settles(switch: &mut Switch, reset_count: u64, htlc_ids: &[u64]) {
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
    let events = capture_messages(
        &mut world,
        |envelope| matches!(&envelope.payload, Payload::Event(event) if !matches!(event, LedgerEvent::Ownership(_))),
    );
    world.inject_fault(A, FaultAction::Kill, 0);
    wait_until(&mut world, |_| {
        events.borrow().iter().any(|event| matches!(event, Payload::Event(LedgerEvent::Channels(_))))
    });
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
