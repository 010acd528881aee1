//! A watchtower for every node. It submits through any other node's connection.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use sablewire_proto::{
    Scid,
    ledger::{ChannelStatus, LedgerRequest, Operation, Transaction},
    proof::Signed,
};
use sablewire_scenario::NodeIndex;
use sablewire_switch::Switch;

use super::{FAULT_END_MS, choose_value};
use crate::{LEDGER, Payload, World};

pub type Responses = BTreeMap<(NodeIndex, Scid), Signed<Transaction>>;

/// Stores the responses of `node`, if it is running, unless `responses` has newer ones.
pub fn copy_responses(world: &mut World, node: NodeIndex, responses: &mut Responses) {
    for transaction in world.execute_command(node, Switch::list_watchtower_responses).into_iter().flatten() {
        let Operation::WatchtowerResponse { scid, evidence } = &transaction.operation else { continue };
        let stored = responses.get(&(node, *scid)).map(|signed| &signed.body.operation);
        if !matches!(stored, Some(Operation::WatchtowerResponse { evidence: stored, .. }) if !evidence.is_newer_than(stored))
        {
            responses.insert((node, *scid), Signed::new(transaction, &world.get_keyring(node), &world.network_id));
        }
    }
}

pub fn submit_response(world: &mut World, submitter: NodeIndex, response: &Signed<Transaction>) {
    world.inject_payload(submitter, LEDGER, Payload::Request(LedgerRequest::Submit(Box::new(response.clone()))));
}

pub(super) fn schedule_watchtowers(world: &mut World) {
    let responses = Rc::new(RefCell::new(Responses::new()));
    for time_ms in (0..FAULT_END_MS).step_by(choose_value(&mut world.rng, &[300, 1100])) {
        let responses = responses.clone();
        world.schedule_action(time_ms, move |world| {
            world.list_nodes().for_each(|node| copy_responses(world, node, &mut responses.borrow_mut()));
            for (&(node, scid), response) in responses.borrow().iter() {
                if let Some(ChannelStatus::Closing { has_submitted: [false, _] | [_, false], .. }) =
                    world.get_ledger_state().get_channel(scid).map(|record| record.status)
                {
                    world
                        .list_nodes()
                        .filter(|other| *other != node)
                        .for_each(|other| submit_response(world, other, response));
                }
            }
        });
    }
}
