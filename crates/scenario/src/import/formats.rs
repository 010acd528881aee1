//! The JSON output of `lncli describegraph` and `lightning-cli listchannels`.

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
}

pub(super) struct PublicChannel {
    pub capacity_msat: Msat,
    pub pubkeys: [String; 2],
    /// A disabled or unannounced direction has no slots.
    pub policies: [ChannelPolicy; 2],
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
}

#[derive(Deserialize)]
struct ClnDirection {
    source: String,
    destination: String,
    short_channel_id: ShortChannelId,
    amount_msat: Integer,
    active: bool,
    base_fee_millisatoshi: Integer,
    fee_per_millionth: Integer,
    delay: u16,
    htlc_minimum_msat: Integer,
    #[serde(default)]
    htlc_maximum_msat: Integer,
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
            Ok(&[scid]) if scid < 1 << 63 => Ok(Self(Scid(scid))),
            Ok(&[block, transaction, output]) if block < 1 << 23 && transaction < 1 << 24 && output < 1 << 16 => {
                Ok(Self(Scid((block << 40) | (transaction << 16) | output)))
            }
            _ => Err(format!("expected a short channel id such as 800000x12x1, got {value}")),
        }
    }
}

fn convert_policy(policy: Option<LndPolicy>) -> ChannelPolicy {
    let Some(policy) = policy else { return ChannelPolicy { max_htlc_count: 0, ..ChannelPolicy::default() } };
    let to_amount = |integer: Integer| Msat(integer.0).min(MAX_AMOUNT);
    ChannelPolicy {
        base_fee_msat: to_amount(policy.fee_base_msat),
        fee_rate_ppm: policy.fee_rate_milli_msat.0.try_into().unwrap_or(u32::MAX),
        cltv_expiry_delta: policy.time_lock_delta,
        max_htlc_count: if policy.disabled { 0 } else { MAX_SLOT_COUNT },
        min_htlc_msat: to_amount(policy.min_htlc),
        max_htlc_msat: if policy.max_htlc_msat.0 == 0 { MAX_AMOUNT } else { to_amount(policy.max_htlc_msat) },
        ..ChannelPolicy::default()
    }
}

pub(super) fn read_public_graph(path: &Path) -> Result<PublicGraph, FileError> {
    let file: GraphFile = JsonFile::read(path)?.parse()?;
    if file.edges.is_none() && file.channels.is_none() {
        let message =
            "expected the key edges of lnd's describegraph or the key channels of Core Lightning's listchannels";
        return Err(FileError::new(path, message).with_line(1));
    }
    let mut graph = PublicGraph::default();
    graph.aliases.extend(file.nodes.into_iter().map(|node| (node.pub_key, node.alias)));
    for edge in file.edges.into_iter().flatten() {
        let channel = PublicChannel {
            capacity_msat: Msat(edge.capacity.0.saturating_mul(1000)).min(MAX_AMOUNT),
            pubkeys: [edge.node1_pub, edge.node2_pub],
            policies: [edge.node1_policy, edge.node2_policy].map(convert_policy),
        };
        graph.channels.insert(edge.channel_id.0, channel);
    }
    for direction in file.channels.into_iter().flatten() {
        let channel = graph.channels.entry(direction.short_channel_id.0).or_insert_with(|| PublicChannel {
            capacity_msat: Msat(direction.amount_msat.0).min(MAX_AMOUNT),
            pubkeys: [direction.source.clone(), direction.destination],
            policies: [None, None].map(convert_policy),
        });
        channel.policies[usize::from(channel.pubkeys[0] != direction.source)] = convert_policy(Some(LndPolicy {
            time_lock_delta: direction.delay,
            min_htlc: direction.htlc_minimum_msat,
            max_htlc_msat: direction.htlc_maximum_msat,
            fee_base_msat: direction.base_fee_millisatoshi,
            fee_rate_milli_msat: direction.fee_per_millionth,
            disabled: !direction.active,
        }));
    }
    Ok(graph)
}
