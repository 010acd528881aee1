//! The events of a ledger whose operator has accepted a loss of blocks.

use sablewire_proto::{
    HtlcId, Preimage,
    ledger::{Checkpoint, CheckpointStatement, LateSettle, LedgerEvent, LedgerRequest, Ownership},
    lock::Opening,
    proof::{SettledHtlc, Signed},
};
use sablewire_switch::{Output, Switch};

use crate::support::*;

/// Connects `switch` to a ledger with `reset_count`, whose late settles for it have `htlc_ids`.
fn deliver_late_settles(switch: &mut Switch, reset_count: u64, htlc_ids: &[u64]) {
    let statement = Signed::without_signature(CheckpointStatement { checkpoint: Checkpoint::default(), reset_count });
    let grant = LedgerEvent::Ownership(Ownership::Granted(switch.get_grant().unwrap().clone()));
    switch.handle_ledger_connected();
    switch.record_ledger_checkpoint(&statement, &grant);
    switch.handle_ledger_event(grant);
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
