//! `topology.json`, in SimLN's format.

use std::path::Path;

use foldhash::{HashMap, HashSet};
use sablewire_proto::{
    MAX_AMOUNT, MAX_SLOT_COUNT, Msat, Scid,
    graph::{ChannelPolicy, MAX_ALIAS_BYTES},
};
use serde::{Deserialize, Serialize};

use super::{
    FileError,
    json::{JsonFile, write_json},
    values::check_range,
};
use crate::{Channel, NodeIndex, Topology, aliases::AliasAllocator};

/// TOML integers are signed, and `target_channels` must be able to name every channel.
pub(crate) const MAX_SCID: Scid = Scid(i64::MAX as u64);

#[derive(Serialize, Deserialize)]
struct TopologyFile {
    sim_network: Vec<ChannelEntry>,
}

#[derive(Serialize, Deserialize)]
struct ChannelEntry {
    scid: Scid,
    capacity_msat: Msat,
    /// Not part of SimLN's format.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    node_1_balance_msat: Option<Msat>,
    node_1: NodeEntry,
    node_2: NodeEntry,
}

#[derive(Serialize, Deserialize)]
struct NodeEntry {
    pubkey: String,
    alias: Option<String>,
    max_htlc_count: u16,
    max_in_flight_msat: Msat,
    min_htlc_size_msat: Msat,
    max_htlc_size_msat: Msat,
    cltv_expiry_delta: u16,
    base_fee: Msat,
    fee_rate_prop: u32,
}

impl NodeEntry {
    fn new(pubkey: &str, alias: &str, policy: &ChannelPolicy) -> Self {
        Self {
            pubkey: pubkey.to_owned(),
            alias: Some(alias.to_owned()),
            max_htlc_count: policy.max_htlc_count,
            max_in_flight_msat: policy.max_in_flight_msat,
            min_htlc_size_msat: policy.min_htlc_msat,
            max_htlc_size_msat: policy.max_htlc_msat,
            cltv_expiry_delta: policy.cltv_expiry_delta,
            base_fee: policy.base_fee_msat,
            fee_rate_prop: policy.fee_rate_ppm,
        }
    }

    fn normalize_pubkey(&self) -> String {
        self.pubkey.trim().to_lowercase()
    }

    /// SimLN writes an absent alias as an empty string.
    fn get_alias(&self) -> Option<&str> {
        self.alias.as_deref().map(str::trim).filter(|alias| !alias.is_empty())
    }

    /// No capacity exceeds `MAX_AMOUNT`, so clamping the amounts to it changes no decision.
    fn to_policy(&self) -> ChannelPolicy {
        ChannelPolicy {
            base_fee_msat: self.base_fee.min(MAX_AMOUNT),
            fee_rate_ppm: self.fee_rate_prop,
            cltv_expiry_delta: self.cltv_expiry_delta,
            max_htlc_count: self.max_htlc_count,
            min_htlc_msat: self.min_htlc_size_msat.min(MAX_AMOUNT),
            max_htlc_msat: self.max_htlc_size_msat.min(MAX_AMOUNT),
            max_in_flight_msat: self.max_in_flight_msat.min(MAX_AMOUNT),
            ..ChannelPolicy::default()
        }
    }
}

/// Returns a compressed secp256k1 point, as SimLN requires. About half of all hashes are the x coordinate of one.
fn derive_pubkey(alias: &str) -> String {
    let mut hash = blake3::hash(alias.as_bytes());
    while secp256k1::XOnlyPublicKey::from_byte_array(*hash.as_bytes()).is_err() {
        hash = blake3::hash(hash.as_bytes());
    }
    format!("02{hash}")
}

/// Returns each pubkey's first alias in `entries`, or a generated one if it has none.
fn collect_aliases(entries: &[ChannelEntry]) -> HashMap<String, String> {
    let ends = entries.iter().flat_map(|entry| [&entry.node_1, &entry.node_2]);
    let mut aliases = HashMap::default();
    for end in ends.clone() {
        if let Some(alias) = end.get_alias() {
            aliases.entry(end.normalize_pubkey()).or_insert_with(|| alias.to_owned());
        }
    }
    let mut allocator = AliasAllocator::new(aliases.values().map(String::as_str));
    for end in ends.filter(|end| end.get_alias().is_none()) {
        aliases.entry(end.normalize_pubkey()).or_insert_with_key(|pubkey| allocator.allocate_alias("", pubkey));
    }
    aliases
}

impl Topology {
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let file = JsonFile::read(path)?;
        let entries = file.parse::<TopologyFile>()?.sim_network;
        if entries.is_empty() {
            return Err(file.build_error("sim_network", "[]", "expected at least one channel"));
        }
        let mut topology = Self::default();
        let aliases_by_pubkey = collect_aliases(&entries);
        let mut nodes_by_pubkey: HashMap<String, NodeIndex> = HashMap::default();
        let (mut aliases, mut scids) = (HashSet::default(), HashSet::default());
        for (index, entry) in entries.iter().enumerate() {
            let build_error = |field: &str, value: &dyn std::fmt::Display, message: &str| {
                file.build_error(&format!("sim_network[{index}].{field}"), value, message)
            };
            check_range(entry.scid.0, 0, MAX_SCID.0).map_err(|message| build_error("scid", &entry.scid, &message))?;
            if !scids.insert(entry.scid) {
                return Err(build_error("scid", &entry.scid, "an earlier channel has the same scid"));
            }
            check_range(entry.capacity_msat.0, 1, MAX_AMOUNT.0)
                .map_err(|message| build_error("capacity_msat", &entry.capacity_msat, &message))?;
            let ChannelEntry { scid, capacity_msat, node_1_balance_msat: first_balance_msat, .. } = *entry;
            if let Some(balance) = first_balance_msat {
                check_range(balance.0, 0, capacity_msat.0)
                    .map_err(|message| build_error("node_1_balance_msat", &balance, &message))?;
            }
            let mut nodes = [0; 2];
            for (node, (key, end)) in nodes.iter_mut().zip([("node_1", &entry.node_1), ("node_2", &entry.node_2)]) {
                check_range(end.max_htlc_count.into(), 0, MAX_SLOT_COUNT.into())
                    .map_err(|message| build_error(&format!("{key}.max_htlc_count"), &end.max_htlc_count, &message))?;
                let pubkey = end.normalize_pubkey();
                let alias = end.get_alias().unwrap_or_else(|| &aliases_by_pubkey[&pubkey]);
                let build_alias_error = |message: &str| build_error(&format!("{key}.alias"), &alias, message);
                if !(1..=MAX_ALIAS_BYTES).contains(&alias.len()) {
                    return Err(build_alias_error(&format!("expected 1 to {MAX_ALIAS_BYTES} bytes")));
                }
                if !nodes_by_pubkey.contains_key(&pubkey) && !aliases.insert(alias) {
                    return Err(build_alias_error("a node with another pubkey has the same alias"));
                }
                *node = *nodes_by_pubkey.entry(pubkey).or_insert_with(|| topology.add_node(alias));
                let earlier_alias = topology.get_alias(*node);
                if earlier_alias != alias {
                    return Err(build_alias_error(&format!("this pubkey already has the alias {earlier_alias:?}")));
                }
            }
            if nodes[0] == nodes[1] {
                let alias = topology.get_alias(nodes[1]);
                return Err(build_error("node_2.alias", &alias, "node_1 and node_2 are the same node"));
            }
            let policies = [entry.node_1.to_policy(), entry.node_2.to_policy()];
            topology.channels.push(Channel { scid, capacity_msat, nodes, first_balance_msat, policies });
        }
        Ok(topology)
    }

    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        let pubkeys: Vec<String> = self.aliases.iter().map(|alias| derive_pubkey(alias)).collect();
        let build_entry = |channel: &Channel| {
            let [node_1, node_2] = [0, 1].map(|side| {
                let node = channel.nodes[side];
                NodeEntry::new(&pubkeys[node as usize], self.get_alias(node), &channel.policies[side])
            });
            let Channel { scid, capacity_msat, first_balance_msat, .. } = *channel;
            ChannelEntry { scid, capacity_msat, node_1_balance_msat: first_balance_msat, node_1, node_2 }
        };
        write_json(path, &TopologyFile { sim_network: self.channels.iter().map(build_entry).collect() })
    }
}
