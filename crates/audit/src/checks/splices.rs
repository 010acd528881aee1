//! What promise 1 says about splices. A scenario requests none, so only automatic refills make them.

use foldhash::HashMap;
use sablewire_proto::{NodeId, Scid, ledger::ChannelRecord};

use super::{Context, Violations, widen};

/// Returns what each side has deposited since the channel opened, less what it has withdrawn.
fn compute_net_splices(channel: &ChannelRecord) -> [i128; 2] {
    [0, 1].map(|side| widen(channel.splices.deposited[side]) - widen(channel.splices.withdrawn[side]))
}

pub(super) fn index_net_splices(context: &Context) -> HashMap<Scid, [i128; 2]> {
    let channels = context.records.ledger.spliced_channels.iter();
    channels.map(|channel| (channel.scid, compute_net_splices(channel))).collect()
}

/// Returns what each node has moved from its account into its channels.
pub(super) fn sum_node_splices(context: &Context) -> HashMap<NodeId, i128> {
    let mut sums_msat = HashMap::default();
    for channel in &context.records.ledger.spliced_channels {
        for (node_id, net_msat) in channel.nodes.into_iter().zip(compute_net_splices(channel)) {
            *sums_msat.entry(node_id).or_default() += net_msat;
        }
    }
    sums_msat
}

pub(super) fn check_splices(context: &Context, violations: &mut Violations) {
    let ledger = &context.records.ledger;
    let splice_count: u64 = ledger.spliced_channels.iter().map(|channel| channel.splices.count).sum();
    let transaction_count = ledger.transaction_counts.splice;
    violations.require(splice_count == transaction_count, || {
        format!("the channels have {splice_count} splices, and the ledger applied {transaction_count}")
    });
    // A refill deposits its own withdrawal less the fees, and never spends the account.
    let sums_msat = sum_node_splices(context);
    for record in &context.records.nodes {
        let net_msat = sums_msat.get(&record.node_id).copied().unwrap_or(0);
        violations.require(net_msat <= 0, || {
            format!("{}: deposited {net_msat} msat more than it has withdrawn", context.describe_node(record.node))
        });
    }
}
