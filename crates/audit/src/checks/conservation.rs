//! Promise 1: balances and in-flight amounts sum to the capacity, and each node's balance follows from the results.

use foldhash::{HashMap, HashSet};
use sablewire_api::ChannelState;
use sablewire_proto::{Msat, NodeId, ledger::ChannelStatus};
use sablewire_scenario::{INITIAL_ACCOUNT_BALANCE, NodeIndex};

use super::{
    Context, Violations,
    splices::{check_splices, index_net_splices, sum_node_splices},
    widen,
};

pub(super) fn check_conservation(context: &Context, violations: &mut Violations) -> String {
    check_completeness(context, violations);
    check_channels(context, violations);
    check_accounts(context, violations);
    check_splices(context, violations);
    let exact_count = check_node_balances(context, violations);
    format!(
        "{} channel ends compared with their capacity, peer and ledger record; \
         {exact_count} of {} node balances recomputed to the msat from the senders' results",
        context.ends.len(),
        context.scenario.topology.node_count(),
    )
}

fn check_completeness(context: &Context, violations: &mut Violations) {
    let (topology, records) = (&context.scenario.topology, context.records);
    let distinct_node_count = records.nodes.iter().map(|record| record.node).collect::<HashSet<_>>().len();
    let count_recorded =
        |nodes: &mut dyn Iterator<Item = NodeIndex>| nodes.filter(|&node| !context.is_lost[node as usize]).count();
    let end_count = count_recorded(&mut topology.channels.iter().flat_map(|channel| channel.nodes));
    let node_count = count_recorded(&mut (0..topology.node_count() as NodeIndex));
    for (kind, row_count, matched_count, expected_count) in [
        ("channel ends", records.channels.len(), context.list_ends().count(), end_count),
        ("nodes", records.nodes.len(), distinct_node_count, node_count),
    ] {
        violations.require(row_count == expected_count && matched_count == expected_count, || {
            format!("{row_count} rows cover {matched_count} of the topology's {expected_count} {kind}")
        });
    }
}

fn check_channels(context: &Context, violations: &mut Violations) {
    let statuses: HashMap<_, _> =
        context.records.ledger.closes.iter().map(|close| (close.scid, close.status)).collect();
    let net_splices = index_net_splices(context);
    for (channel, side, end) in context.list_ends() {
        let (local, remote, in_flight) = (end.local_balance_msat, end.remote_balance_msat, end.in_flight_msat);
        let capacity =
            widen(channel.capacity_msat) + net_splices.get(&channel.scid).into_iter().flatten().sum::<i128>();
        let describe = |problem: String| format!("{}: {problem}", context.describe_end(end));
        violations.require(widen(end.capacity_msat) == capacity, || {
            describe(format!("capacity_msat is {}, expected {capacity}", end.capacity_msat))
        });
        violations.require(widen(local) + widen(remote) + widen(in_flight) == capacity, || {
            describe(format!("local {local} + remote {remote} + in flight {in_flight} is not the capacity {capacity}"))
        });
        if let Some(peer) = context.ends.get(&(channel.scid, channel.nodes[1 - side])) {
            violations.require(peer.remote_balance_msat == local, || {
                describe(format!("local_balance_msat is {local}, and the peer reports {}", peer.remote_balance_msat))
            });
        }
        let ledger_state = match statuses.get(&channel.scid) {
            None | Some(ChannelStatus::Open) => ChannelState::Open,
            Some(ChannelStatus::Closing { .. }) => ChannelState::Closing,
            Some(ChannelStatus::Closed { payouts, .. }) => {
                violations.require(payouts[side] == local, || {
                    describe(format!("local_balance_msat is {local}, and the ledger paid out {}", payouts[side]))
                });
                ChannelState::Closed
            }
        };
        violations.require(end.state == ledger_state, || {
            describe(format!("state is {:?}, and the ledger reports {ledger_state:?}", end.state))
        });
    }
}

fn check_accounts(context: &Context, violations: &mut Violations) {
    let ledger = &context.records.ledger;
    let mut payouts_by_node: HashMap<NodeId, i128> = HashMap::default();
    for close in &ledger.closes {
        if let ChannelStatus::Closed { payouts, .. } = close.status {
            for (node_id, payout) in close.nodes.into_iter().zip(payouts) {
                *payouts_by_node.entry(node_id).or_default() += widen(payout);
            }
        }
    }
    for (node_id, net_msat) in sum_node_splices(context) {
        *payouts_by_node.entry(node_id).or_default() -= net_msat;
    }
    for record in &context.records.nodes {
        let payout_msat = payouts_by_node.get(&record.node_id).copied().unwrap_or(0);
        let expected_msat =
            widen(INITIAL_ACCOUNT_BALANCE) + payout_msat + get_net_late_settles(context, record.node_id)
                - widen(record.ledger_fee_paid_msat);
        let balance = ledger.find_account(record.node_id).map_or(Msat::ZERO, |account| account.balance_msat);
        violations.require(widen(balance) == expected_msat, || {
            let node = context.describe_node(record.node);
            format!("{node}: the ledger account holds {balance} msat, expected {expected_msat} from payouts, splices and fees")
        });
    }
}

fn get_net_late_settles(context: &Context, node_id: NodeId) -> i128 {
    context.records.ledger.find_account(node_id).and_then(|account| account.net_late_settle_msat).unwrap_or(0).into()
}

/// Returns the number of nodes whose balance was checked exactly.
///
/// The fee totals of a node that lost its history are lower bounds, so its balance is checked from below. It cannot
/// be too high unnoticed: its channels conserve funds, so a surplus is a deficit of a node that is checked.
fn check_node_balances(context: &Context, violations: &mut Violations) -> usize {
    let node_count = context.scenario.topology.node_count();
    let (mut changes_msat, mut is_drained) = (vec![0; node_count], vec![true; node_count]);
    let net_splices = index_net_splices(context);
    for (channel, side, end) in context.list_ends() {
        let funding_msat =
            widen(channel.compute_deposits()[side]) + net_splices.get(&channel.scid).map_or(0, |net| net[side]);
        changes_msat[end.node as usize] += widen(end.local_balance_msat) - funding_msat;
        is_drained[end.node as usize] &= end.in_flight_msat == Msat::ZERO;
    }
    let mut exact_count = 0;
    // Funds that are still in flight violate promise 2 and belong to neither balance.
    for record in context.records.nodes.iter().filter(|record| is_drained[record.node as usize]) {
        let flows = &context.flows[record.node as usize];
        let change_msat = changes_msat[record.node as usize] + get_net_late_settles(context, record.node_id);
        let earned_msat = widen(record.totals.success_fee_earned_msat) + widen(record.totals.upfront_fee_earned_msat);
        let fee_msat = flows.success_fee_msat + flows.upfront_fee_msat;
        let expected_msat = flows.received_msat - flows.sent_msat - fee_msat + earned_msat;
        let is_consistent = if flows.unknown_row_count > 0 {
            true
        } else if context.has_lost_history[record.node as usize] {
            change_msat >= expected_msat
        } else {
            exact_count += 1;
            change_msat == expected_msat + context.get_unpaid_upfront_fees(record)
        };
        violations.require(is_consistent, || {
            format!(
                "{}: the balance changed by {change_msat} msat, expected {expected_msat} \
                 (received {} - sent {} - fees paid {fee_msat} + fees earned {earned_msat})",
                context.describe_node(record.node),
                flows.received_msat,
                flows.sent_msat,
            )
        });
    }
    exact_count
}
