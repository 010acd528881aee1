//! The channel graph as a node knows it, and quotes of routes through it.

use sablewire_proto::{Msat, NodeId, Scid, graph::ChannelPolicy};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::requests::DEFAULT_PAGE_LIMIT;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct GraphNodeQuery {
    /// Only nodes with a greater id.
    pub after: Option<NodeId>,
    #[schemars(range(min = 1, max = crate::MAX_PAGE_LIMIT))]
    pub limit: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct GraphChannelQuery {
    /// Only channels with a greater scid.
    pub after: Option<Scid>,
    #[schemars(range(min = 1, max = crate::MAX_PAGE_LIMIT))]
    pub limit: usize,
    /// Only the channels of this node.
    pub node_id: Option<NodeId>,
}

impl Default for GraphNodeQuery {
    fn default() -> Self {
        Self { after: None, limit: DEFAULT_PAGE_LIMIT }
    }
}

impl Default for GraphChannelQuery {
    fn default() -> Self {
        Self { after: None, limit: DEFAULT_PAGE_LIMIT, node_id: None }
    }
}

/// Items in ascending order of their keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "{T}Page")]
pub struct GraphPage<T, K> {
    pub items: Vec<T>,
    /// The `after` of the next page, or null after the last one.
    pub next_after: Option<K>,
    /// The number of the ledger's graph updates that the page includes.
    pub graph_version: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GraphNodeView {
    pub node_id: NodeId,
    /// Untrusted text, which need not be unique.
    pub alias: String,
    pub address: String,
    pub channel_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GraphChannelView {
    pub scid: Scid,
    pub capacity_msat: Msat,
    pub node_1: GraphChannelEnd,
    pub node_2: GraphChannelEnd,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GraphChannelEnd {
    pub node_id: NodeId,
    /// Empty if the node has not announced itself.
    pub alias: String,
    /// The terms on which this node sends over the channel. Without them it forwards nothing.
    pub policy: Option<ChannelPolicy>,
}

/// It has either `invoice` or `receiver`, and `amount_msat` unless the invoice has one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RouteQuoteQuery {
    /// The quote includes the cost of its hold and its reservation.
    pub invoice: Option<String>,
    pub receiver: Option<NodeId>,
    pub amount_msat: Option<Msat>,
    /// The limit on `total_fee_msat`. The default is that of a payment.
    pub fee_limit_msat: Option<Msat>,
    /// The most routes over which the amount may be split. The default is 1, as a payment uses one route.
    #[schemars(range(min = 1, max = 16))]
    pub max_parts: Option<usize>,
}

/// What a payment would cost now if its first attempt succeeded. It reserves nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RouteQuote {
    pub receiver: NodeId,
    pub amount_msat: Msat,
    pub fee_limit_msat: Msat,
    /// Set if there is no route: the first limit that no single route meets.
    pub route_limit: Option<String>,
    pub success_fee_msat: Msat,
    /// It includes that of a reservation, if the invoice needs one.
    pub upfront_fee_msat: Msat,
    pub total_fee_msat: Msat,
    /// A rough estimate of the chance that no forwarder lacks the balance.
    pub success_percent: u8,
    /// One for each part.
    pub routes: Vec<QuotedRoute>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct QuotedRoute {
    /// What the receiver gets over this route.
    pub amount_msat: Msat,
    pub hops: Vec<QuotedHop>,
}

/// One channel of a route, with the node that it leads to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct QuotedHop {
    pub scid: Scid,
    pub node_id: NodeId,
    pub alias: String,
    /// The amount of the HTLC on this channel.
    pub amount_msat: Msat,
    /// The ticks from now to that HTLC's expiry.
    pub expiry_ticks: u64,
    /// What the node earns for forwarding it.
    pub success_fee_msat: Msat,
    /// What the node earns for each attempt.
    pub upfront_fee_msat: Msat,
}
