//! Repeats of transfers and channel opens.

use sablewire_api::CommandError;
use sablewire_proto::{
    Msat, NodeId,
    ledger::{LedgerEvent, LedgerRequest, Ownership, Receipt},
};
use sablewire_switch::{Output, Switch};

use crate::support::*;

const NONCE: u64 = 1;

fn submit_command(switch: &mut Switch, is_transfer: bool, nonce: u64) -> Result<(), CommandError> {
    let peer = NodeId([7; 32]);
    if is_transfer {
        switch.transfer_funds(nonce, peer, AMOUNT)
    } else {
        switch.open_channel(nonce, peer, AMOUNT, Msat::ZERO, false)
    }
}

fn take_receipts(switch: &mut Switch) -> Vec<Output> {
    commit_and_take_outputs(switch).into_iter().filter(|output| matches!(output, Output::Receipt { .. })).collect()
}

#[test]
fn repeat_does_not_get_the_rejection_of_the_earlier_request() {
    for is_transfer in [true, false] {
        start_line()
            .execute_command(A, |switch| {
                submit_command(switch, is_transfer, NONCE).unwrap();
                assert_eq!(take_receipts(switch), []);
                switch
                    .handle_ledger_event(LedgerEvent::Receipt { nonce: NONCE, receipt: Receipt::Rejected("".into()) });
                submit_command(switch, is_transfer, NONCE).unwrap();
                assert_eq!(take_receipts(switch), []);
                switch.handle_ledger_event(LedgerEvent::Receipt { nonce: NONCE, receipt: Receipt::Applied });
                assert_eq!(take_receipts(switch), [Output::Receipt { nonce: NONCE, receipt: Receipt::Applied }]);
            })
            .unwrap();
    }
}

#[test]
fn repeat_of_a_pending_request_is_not_refused_without_the_ledger() {
    for is_transfer in [true, false] {
        start_line()
            .execute_command(A, |switch| {
                submit_command(switch, is_transfer, NONCE).unwrap();
                switch.handle_ledger_disconnected();
                submit_command(switch, is_transfer, NONCE).unwrap();
                assert!(matches!(submit_command(switch, is_transfer, NONCE + 1), Err(CommandError::Unavailable(_))));
            })
            .unwrap();
    }
}

#[test]
fn request_between_the_grant_and_the_first_heartbeat_is_submitted() {
    for is_transfer in [true, false] {
        start_line()
            .execute_command(A, |switch| {
                let grant = switch.get_grant().unwrap().clone();
                switch.handle_ledger_connected();
                switch.handle_ledger_event(LedgerEvent::Ownership(Ownership::Granted(grant)));
                submit_command(switch, is_transfer, NONCE).unwrap();
                assert!(commit_and_take_outputs(switch).iter().any(|output| {
                    matches!(output, Output::Ledger(LedgerRequest::Submit(transaction)) if transaction.body.nonce == NONCE)
                }));
            })
            .unwrap();
    }
}
