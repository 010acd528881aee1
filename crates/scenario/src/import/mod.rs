//! Converts a Lightning node's view of the public graph into a topology.

mod formats;

use std::{cmp::Reverse, collections::BTreeMap, path::Path};

use foldhash::{HashMap, HashSet};
use formats::PublicGraph;

use crate::{Channel, FileError, NodeIndex, Topology};

/// Leaves room for a suffix within the limit of an alias.
const MAX_BASE_ALIAS_BYTES: usize = sablewire_proto::graph::MAX_ALIAS_BYTES - 16;

/// The part of a graph around one node.
#[derive(Clone, Debug)]
pub struct Neighborhood {
    /// A public key or an alias.
    pub center: String,
    pub max_hop_count: usize,
    pub max_node_count: usize,
}

/// Reads the output of lnd's `describegraph` or Core Lightning's `listchannels`. Channels that cannot carry a
/// payment in either direction are dropped. Gossip has no in-flight limits, so each direction gets the maximum.
pub fn import_topology(path: &Path, neighborhood: Option<&Neighborhood>) -> Result<Topology, FileError> {
    let mut graph = formats::read_public_graph(path)?;
    graph.channels.retain(|_, channel| {
        let has_slots = channel.policies.iter().any(|policy| policy.max_htlc_count > 0);
        has_slots && channel.capacity_msat.0 > 0 && channel.pubkeys[0] != channel.pubkeys[1]
    });
    let mut center = None;
    if let Some(neighborhood) = neighborhood {
        let pubkey = find_center(&graph, &neighborhood.center).map_err(|message| FileError::new(path, message))?;
        let selected = select_nodes(&graph, &pubkey, neighborhood);
        graph.channels.retain(|_, channel| channel.pubkeys.iter().all(|pubkey| selected.contains(pubkey)));
        center = Some(pubkey);
    }
    if graph.channels.is_empty() {
        return Err(FileError::new(path, "no enabled channel with a known capacity remains"));
    }
    Ok(build_topology(&graph, center.as_deref()))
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
    let mut lowercase_aliases = HashSet::from_iter(["ledger".to_owned()]);
    let pubkeys = graph.channels.values().flat_map(|channel| &channel.pubkeys).map(String::as_str);
    for pubkey in center.into_iter().chain(pubkeys) {
        nodes.entry(pubkey).or_insert_with(|| {
            let base = sanitize_alias(graph.aliases.get(pubkey).map_or("", String::as_str));
            // The prefix keeps a spreadsheet from reading a key as a number.
            let base = if base.is_empty() { sanitize_alias(&format!("node-{pubkey:.10}")) } else { base };
            let candidates =
                (1..u32::MAX).map(|number| if number == 1 { base.clone() } else { format!("{base}-{number}") });
            let mut unused = candidates.filter(|alias| lowercase_aliases.insert(alias.to_lowercase()));
            topology.add_node(unused.next().expect("there are fewer nodes than suffixes"))
        });
    }
    for (&scid, channel) in &graph.channels {
        let (capacity_msat, mut policies) = (channel.capacity_msat, channel.policies);
        for policy in &mut policies {
            policy.max_in_flight_msat = capacity_msat;
            policy.max_htlc_msat = policy.max_htlc_msat.min(capacity_msat);
        }
        let nodes = channel.pubkeys.each_ref().map(|pubkey| nodes[pubkey.as_str()]);
        topology.channels.push(Channel { scid, capacity_msat, nodes, policies });
    }
    topology
}

/// Drops control characters and the separator of routes.
fn sanitize_alias(alias: &str) -> String {
    let characters = alias.char_indices().take_while(|(offset, _)| *offset < MAX_BASE_ALIAS_BYTES);
    let characters = characters.map(|(_, character)| character);
    characters.filter(|character| !character.is_control() && *character != '>').collect::<String>().trim().to_owned()
}
