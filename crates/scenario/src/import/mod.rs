//! Converts a Lightning node's view of the public graph, or a SimLN network, into a topology.

mod formats;

use std::{cmp::Reverse, collections::BTreeMap, path::Path};

use foldhash::{HashMap, HashSet};
use formats::{PublicChannel, PublicGraph};
use sablewire_proto::Scid;

use crate::{Channel, FileError, NodeIndex, Topology, aliases::AliasAllocator, files::topology::MAX_SCID};

/// The part of a graph around one node.
#[derive(Clone, Debug)]
pub struct Neighborhood {
    /// A public key or an alias.
    pub center: String,
    pub max_hop_count: usize,
    pub max_node_count: usize,
}

/// The channels that an import left out of the whole file, and those of the result that it changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ImportSummary {
    pub duplicate_count: usize,
    pub zero_capacity_count: usize,
    pub disabled_count: usize,
    pub self_loop_count: usize,
    pub outside_neighborhood_count: usize,
    pub renumbered_count: usize,
    pub inbound_fee_count: usize,
}

impl ImportSummary {
    /// Returns a sentence for each count that is not 0.
    pub fn format_lines(&self) -> Vec<String> {
        let lines = [
            ("Left out", self.duplicate_count, "with the id of a later channel"),
            ("Left out", self.zero_capacity_count, "with a capacity of 0 or none"),
            ("Left out", self.disabled_count, "with no enabled direction"),
            ("Left out", self.self_loop_count, "with the same node at both ends"),
            ("Left out", self.outside_neighborhood_count, "outside the neighborhood"),
            ("Renumbered", self.renumbered_count, "with an id of 2^63 or more"),
            ("Left out the inbound fees of", self.inbound_fee_count, "and kept the outbound fees"),
        ];
        let format_line = |(action, count, reason)| {
            format!("{action} {count} {} {reason}", if count == 1 { "channel" } else { "channels" })
        };
        lines.into_iter().filter(|(_, count, _)| *count > 0).map(format_line).collect()
    }
}

/// Reads the output of lnd's `describegraph` or Core Lightning's `listchannels`, or a SimLN file. Channels that cannot
/// carry a payment in either direction are dropped. Gossip has no in-flight limits, so each direction gets the maximum.
pub fn import_topology(
    path: &Path,
    neighborhood: Option<&Neighborhood>,
) -> Result<(Topology, ImportSummary), FileError> {
    let mut graph = PublicGraph::read(path)?;
    let mut summary = ImportSummary {
        duplicate_count: graph.duplicate_count,
        zero_capacity_count: remove_channels(&mut graph, |channel| channel.capacity_msat.0 == 0),
        disabled_count: remove_channels(&mut graph, |channel| {
            channel.policies.iter().all(|policy| policy.max_htlc_count == 0)
        }),
        self_loop_count: remove_channels(&mut graph, |channel| channel.pubkeys[0] == channel.pubkeys[1]),
        ..ImportSummary::default()
    };
    let mut center = None;
    if let Some(neighborhood) = neighborhood {
        let pubkey = find_center(&graph, &neighborhood.center).map_err(|message| FileError::new(path, message))?;
        let selected = select_nodes(&graph, &pubkey, neighborhood);
        summary.outside_neighborhood_count =
            remove_channels(&mut graph, |channel| channel.pubkeys.iter().any(|pubkey| !selected.contains(pubkey)));
        center = Some(pubkey);
    }
    if graph.channels.is_empty() {
        let mut sentences = vec!["no enabled channel with a known capacity remains".to_owned()];
        sentences.extend(summary.format_lines());
        return Err(FileError::new(path, sentences.join(". ")));
    }
    summary.renumbered_count = renumber_channels(&mut graph);
    summary.inbound_fee_count = graph.channels.values().filter(|channel| channel.has_inbound_fee).count();
    Ok((build_topology(&graph, center.as_deref()), summary))
}

/// Returns the number of removed channels.
fn remove_channels(graph: &mut PublicGraph, should_remove: impl Fn(&PublicChannel) -> bool) -> usize {
    let initial_count = graph.channels.len();
    graph.channels.retain(|_, channel| !should_remove(channel));
    initial_count - graph.channels.len()
}

/// Gives each channel above [`MAX_SCID`] the lowest unused scid, and returns their number.
fn renumber_channels(graph: &mut PublicGraph) -> usize {
    let channels = graph.channels.split_off(&Scid(MAX_SCID.0 + 1));
    let channel_count = channels.len();
    let unused_scids = (1..MAX_SCID.0).map(Scid).filter(|scid| !graph.channels.contains_key(scid));
    let renumbered: Vec<_> = unused_scids.zip(channels.into_values()).collect();
    graph.channels.extend(renumbered);
    channel_count
}

fn find_center(graph: &PublicGraph, center: &str) -> Result<String, String> {
    let pubkeys: HashSet<&String> = graph.channels.values().flat_map(|channel| &channel.pubkeys).collect();
    let is_center = |pubkey: &&String| {
        pubkey.eq_ignore_ascii_case(center) || graph.aliases.get(*pubkey).is_some_and(|alias| alias == center)
    };
    match pubkeys.into_iter().filter(is_center).collect::<Vec<_>>()[..] {
        [pubkey] => Ok(pubkey.clone()),
        [] => Err(format!("center {center:?} is not the public key or alias of a node with an enabled channel")),
        _ => Err(format!("center {center:?} is the alias of several nodes; pass a public key")),
    }
}

/// Takes nearer nodes first and, at equal distance, those with the most capacity to the nodes already taken.
fn select_nodes(graph: &PublicGraph, center: &str, neighborhood: &Neighborhood) -> HashSet<String> {
    let mut selected = HashSet::from_iter([center.to_owned()]);
    for _ in 0..neighborhood.max_hop_count {
        let mut capacities: BTreeMap<&String, u128> = BTreeMap::new();
        for channel in graph.channels.values() {
            let is_selected = channel.pubkeys.each_ref().map(|pubkey| selected.contains(pubkey));
            if is_selected[0] != is_selected[1] {
                let candidate = &channel.pubkeys[usize::from(is_selected[0])];
                *capacities.entry(candidate).or_default() += u128::from(channel.capacity_msat.0);
            }
        }
        let mut candidates: Vec<_> = capacities.into_iter().collect();
        candidates.sort_by_key(|(_, capacity)| Reverse(*capacity));
        candidates.truncate(neighborhood.max_node_count.saturating_sub(selected.len()));
        if candidates.is_empty() {
            break;
        }
        selected.extend(candidates.into_iter().map(|(pubkey, _)| pubkey.clone()));
    }
    selected
}

/// The center becomes node 0, and so keeps its alias when another node has the same one.
fn build_topology(graph: &PublicGraph, center: Option<&str>) -> Topology {
    let mut topology = Topology::default();
    let mut nodes: HashMap<&str, NodeIndex> = HashMap::default();
    let mut allocator = AliasAllocator::new([]);
    let pubkeys = graph.channels.values().flat_map(|channel| &channel.pubkeys).map(String::as_str);
    for pubkey in center.into_iter().chain(pubkeys) {
        nodes.entry(pubkey).or_insert_with(|| {
            topology.add_node(allocator.allocate_alias(graph.aliases.get(pubkey).map_or("", String::as_str), pubkey))
        });
    }
    for (&scid, channel) in &graph.channels {
        let (capacity_msat, mut policies) = (channel.capacity_msat, channel.policies);
        for policy in &mut policies {
            policy.max_in_flight_msat = policy.max_in_flight_msat.min(capacity_msat);
            policy.max_htlc_msat = policy.max_htlc_msat.min(capacity_msat);
        }
        let nodes = channel.pubkeys.each_ref().map(|pubkey| nodes[pubkey.as_str()]);
        topology.channels.push(Channel { scid, capacity_msat, nodes, first_balance_msat: None, policies });
    }
    topology
}
