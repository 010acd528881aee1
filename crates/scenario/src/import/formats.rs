//! The JSON output of `lncli describegraph` and `lightning-cli listchannels`, and SimLN's simulation file.

use std::{collections::BTreeMap, path::Path};

use sablewire_proto::{MAX_AMOUNT, MAX_SLOT_COUNT, Msat, Scid, graph::ChannelPolicy};
use serde::Deserialize;
use serde_json::Value;

use crate::{FileError, files::json::JsonFile};

/// A public channel graph, with nodes named by their public keys.
#[derive(Default)]
pub(super) struct PublicGraph {
    pub aliases: BTreeMap<String, String>,
    pub channels: BTreeMap<Scid, PublicChannel>,
    /// The entries that a later entry with the same scid replaced.
    pub duplicate_count: usize,
}

pub(super) struct PublicChannel {
    pub capacity_msat: Msat,
    pub pubkeys: [String; 2],
    /// A disabled or unannounced direction has no slots.
    pub policies: [ChannelPolicy; 2],
    pub has_inbound_fee: bool,
}

/// A number, a decimal string, or a string with the suffix `msat`.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(try_from = "Value")]
struct Integer(u64);

/// An integer, or block, transaction and output separated by `x` or `:`.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "Value")]
struct ShortChannelId(Scid);

#[derive(Deserialize)]
struct GraphFile {
    #[serde(default)]
    nodes: Vec<NodeEntry>,
    edges: Option<Vec<LndEdge>>,
    channels: Option<Vec<ClnDirection>>,
    sim_network: Option<Vec<SimLnChannel>>,
}

#[derive(Deserialize)]
struct NodeEntry {
    #[serde(alias = "nodeid")]
    pub_key: String,
    #[serde(default)]
    alias: String,
}

#[derive(Deserialize)]
struct LndEdge {
    channel_id: ShortChannelId,
    node1_pub: String,
    node2_pub: String,
    /// In satoshi.
    capacity: Integer,
    node1_policy: Option<LndPolicy>,
    node2_policy: Option<LndPolicy>,
}

/// Protocol Buffers' JSON mapping can omit a field that is zero.
#[derive(Default, Deserialize)]
#[serde(default)]
struct LndPolicy {
    time_lock_delta: u16,
    min_htlc: Integer,
    max_htlc_msat: Integer,
    fee_base_msat: Integer,
    fee_rate_milli_msat: Integer,
    disabled: bool,
    inbound_fee_base_msat: i64,
    inbound_fee_rate_milli_msat: i64,
}

#[derive(Deserialize)]
struct ClnDirection {
    source: String,
    destination: String,
    short_channel_id: ShortChannelId,
    amount_msat: Option<Integer>,
    /// The capacity in versions that have no `amount_msat`.
    #[serde(default)]
    satoshis: Integer,
    active: bool,
    base_fee_millisatoshi: Integer,
    fee_per_millionth: Integer,
    delay: u16,
    #[serde(default)]
    htlc_minimum_msat: Integer,
    #[serde(default)]
    htlc_maximum_msat: Integer,
}

#[derive(Deserialize)]
struct SimLnChannel {
    scid: ShortChannelId,
    capacity_msat: Integer,
    node_1: SimLnNode,
    node_2: SimLnNode,
}

#[derive(Deserialize)]
struct SimLnNode {
    pubkey: String,
    alias: Option<String>,
    max_htlc_count: Integer,
    max_in_flight_msat: Integer,
    min_htlc_size_msat: Integer,
    max_htlc_size_msat: Integer,
    cltv_expiry_delta: Integer,
    base_fee: Integer,
    fee_rate_prop: Integer,
}

impl Integer {
    fn to_amount(self) -> Msat {
        Msat(self.0).min(MAX_AMOUNT)
    }

    fn convert_satoshis(self) -> Msat {
        Self(self.0.saturating_mul(1000)).to_amount()
    }
}

impl TryFrom<Value> for Integer {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        let integer = value.as_u64().or_else(|| value.as_str()?.trim_end_matches("msat").parse().ok());
        integer.map(Self).ok_or_else(|| format!("expected a non-negative integer, got {value}"))
    }
}

impl TryFrom<Value> for ShortChannelId {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
        match text.split(['x', ':']).map(str::parse).collect::<Result<Vec<u64>, _>>().as_deref() {
            Ok(&[scid]) => Ok(Self(Scid(scid))),
            Ok(&[block, transaction, output]) if block < 1 << 24 && transaction < 1 << 24 && output < 1 << 16 => {
                Ok(Self(Scid((block << 40) | (transaction << 16) | output)))
            }
            _ => Err(format!("expected a short channel id such as 800000x12x1, got {value}")),
        }
    }
}

fn convert_policy(policy: Option<LndPolicy>) -> ChannelPolicy {
    let Some(policy) = policy else { return ChannelPolicy { max_htlc_count: 0, ..ChannelPolicy::default() } };
    ChannelPolicy {
        base_fee_msat: policy.fee_base_msat.to_amount(),
        fee_rate_ppm: policy.fee_rate_milli_msat.0.try_into().unwrap_or(u32::MAX),
        cltv_expiry_delta: policy.time_lock_delta,
        max_htlc_count: if policy.disabled { 0 } else { MAX_SLOT_COUNT },
        min_htlc_msat: policy.min_htlc.to_amount(),
        max_htlc_msat: if policy.max_htlc_msat.0 == 0 { MAX_AMOUNT } else { policy.max_htlc_msat.to_amount() },
        ..ChannelPolicy::default()
    }
}

/// SimLN reads the two in-flight limits from the receiver's entry, and all other terms from the sender's.
fn convert_simln_policy(sender: &SimLnNode, receiver: &SimLnNode) -> ChannelPolicy {
    ChannelPolicy {
        base_fee_msat: sender.base_fee.to_amount(),
        fee_rate_ppm: sender.fee_rate_prop.0.try_into().unwrap_or(u32::MAX),
        cltv_expiry_delta: sender.cltv_expiry_delta.0.try_into().unwrap_or(u16::MAX),
        min_htlc_msat: sender.min_htlc_size_msat.to_amount(),
        max_htlc_msat: sender.max_htlc_size_msat.to_amount(),
        max_htlc_count: receiver.max_htlc_count.0.min(MAX_SLOT_COUNT.into()) as u16,
        max_in_flight_msat: receiver.max_in_flight_msat.to_amount(),
        ..ChannelPolicy::default()
    }
}

impl PublicGraph {
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let file: GraphFile = JsonFile::read(path)?.parse()?;
        if file.edges.is_none() && file.channels.is_none() && file.sim_network.is_none() {
            let message = "expected the key edges of lnd's describegraph, channels of Core Lightning's listchannels \
                           or sim_network of SimLN";
            return Err(FileError::new(path, message).with_line(1));
        }
        let mut graph = Self::default();
        graph.aliases.extend(file.nodes.into_iter().map(|node| (node.pub_key, node.alias)));
        file.edges.into_iter().flatten().for_each(|edge| graph.add_lnd_edge(edge));
        file.channels.into_iter().flatten().for_each(|direction| graph.add_cln_direction(direction));
        file.sim_network.into_iter().flatten().for_each(|channel| graph.add_simln_channel(channel));
        Ok(graph)
    }

    fn add_lnd_edge(&mut self, edge: LndEdge) {
        let policies = [edge.node1_policy, edge.node2_policy];
        let has_inbound_fee =
            |policy: &LndPolicy| policy.inbound_fee_base_msat != 0 || policy.inbound_fee_rate_milli_msat != 0;
        let channel = PublicChannel {
            capacity_msat: edge.capacity.convert_satoshis(),
            pubkeys: [edge.node1_pub, edge.node2_pub],
            has_inbound_fee: policies.iter().flatten().any(has_inbound_fee),
            policies: policies.map(convert_policy),
        };
        self.insert_channel(edge.channel_id.0, channel);
    }

    fn add_cln_direction(&mut self, direction: ClnDirection) {
        let channel = self.channels.entry(direction.short_channel_id.0).or_insert_with(|| PublicChannel {
            capacity_msat: direction.amount_msat.map_or(direction.satoshis.convert_satoshis(), Integer::to_amount),
            pubkeys: [direction.source.clone(), direction.destination],
            policies: [None, None].map(convert_policy),
            has_inbound_fee: false,
        });
        channel.policies[usize::from(channel.pubkeys[0] != direction.source)] = convert_policy(Some(LndPolicy {
            time_lock_delta: direction.delay,
            min_htlc: direction.htlc_minimum_msat,
            max_htlc_msat: direction.htlc_maximum_msat,
            fee_base_msat: direction.base_fee_millisatoshi,
            fee_rate_milli_msat: direction.fee_per_millionth,
            disabled: !direction.active,
            ..LndPolicy::default()
        }));
    }

    fn add_simln_channel(&mut self, entry: SimLnChannel) {
        let SimLnChannel { scid, capacity_msat, node_1, node_2 } = entry;
        let policies = [convert_simln_policy(&node_1, &node_2), convert_simln_policy(&node_2, &node_1)];
        let pubkeys = [node_1, node_2].map(|node| {
            let pubkey = node.pubkey.trim().to_lowercase();
            if let Some(alias) = node.alias.filter(|alias| !alias.trim().is_empty()) {
                self.aliases.entry(pubkey.clone()).or_insert(alias);
            }
            pubkey
        });
        let capacity_msat = capacity_msat.to_amount();
        self.insert_channel(scid.0, PublicChannel { capacity_msat, pubkeys, policies, has_inbound_fee: false });
    }

    fn insert_channel(&mut self, scid: Scid, channel: PublicChannel) {
        self.duplicate_count += usize::from(self.channels.insert(scid, channel).is_some());
    }
}
