//! The public channel graph as the ledger serves it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{MAX_AMOUNT, MAX_SLOT_COUNT, Msat, NodeId, OnionKey, Scid};

/// The longest [`GraphNode::alias`].
pub const MAX_ALIAS_BYTES: usize = 64;
/// The longest [`GraphNode::address`].
pub const MAX_ADDRESS_BYTES: usize = 255;
/// The remaining ticks above which an upfront fee grows in proportion.
const UPFRONT_FEE_REFERENCE_TICKS: u64 = 300;

/// The terms on which a node sends HTLCs over one channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[derive(schemars::JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ChannelPolicy {
    pub base_fee_msat: Msat,
    pub fee_rate_ppm: u32,
    /// The upfront fee in millionths of the success fee. 0 disables it.
    pub upfront_fee_ppm: u32,
    pub cltv_expiry_delta: u16,
    pub max_htlc_count: u16,
    pub min_htlc_msat: Msat,
    pub max_htlc_msat: Msat,
    pub max_in_flight_msat: Msat,
}

impl Default for ChannelPolicy {
    fn default() -> Self {
        Self {
            base_fee_msat: Msat(1000),
            fee_rate_ppm: 100,
            upfront_fee_ppm: 10_000,
            cltv_expiry_delta: 40,
            max_htlc_count: MAX_SLOT_COUNT,
            min_htlc_msat: Msat(1),
            max_htlc_msat: MAX_AMOUNT,
            max_in_flight_msat: MAX_AMOUNT,
        }
    }
}

impl ChannelPolicy {
    /// At least 1, so that expiries strictly decrease along a route.
    pub fn expiry_delta_ticks(&self) -> u64 {
        self.cltv_expiry_delta.max(1).into()
    }

    /// Returns the fee for settling an outgoing HTLC of `amount`, at most `MAX_AMOUNT`.
    pub fn compute_success_fee(&self, amount: Msat) -> Msat {
        let proportional_fee = u128::from(amount.0) * u128::from(self.fee_rate_ppm) / 1_000_000;
        clamp_amount(u128::from(self.base_fee_msat.0) + proportional_fee)
    }

    /// Returns the fee for attempting an outgoing HTLC of `amount` that expires in `remaining_ticks`.
    pub fn compute_upfront_fee(&self, amount: Msat, remaining_ticks: u64) -> Msat {
        if self.upfront_fee_ppm == 0 {
            return Msat::ZERO;
        }
        let share = u128::from(self.compute_success_fee(amount).0) * u128::from(self.upfront_fee_ppm) / 1_000_000;
        let tick_count = remaining_ticks.max(UPFRONT_FEE_REFERENCE_TICKS);
        clamp_amount(share.max(1) * u128::from(tick_count) / u128::from(UPFRONT_FEE_REFERENCE_TICKS))
    }
}

fn clamp_amount(amount_msat: u128) -> Msat {
    Msat(amount_msat.min(u128::from(MAX_AMOUNT.0)) as u64)
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct GraphNode {
    pub node_id: NodeId,
    pub onion_key: OnionKey,
    /// Untrusted text of at most 64 bytes.
    pub alias: String,
    /// The `host:port` for peer connections, at most 255 bytes.
    pub address: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct GraphChannel {
    pub scid: Scid,
    pub nodes: [NodeId; 2],
    pub capacity: Msat,
    /// `None` until that side has published a policy; such a direction forwards nothing.
    pub policies: [Option<ChannelPolicy>; 2],
}

/// Every announced node and open channel after the first `version` updates.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GraphSnapshot {
    pub version: u64,
    pub nodes: Vec<GraphNode>,
    pub channels: Vec<GraphChannel>,
}

impl GraphSnapshot {
    /// Leaves the nodes and the channels sorted.
    pub fn apply_updates(&mut self, updates: Vec<GraphUpdate>) {
        self.version += updates.len() as u64;
        let (mut nodes, mut channels) = (BTreeMap::new(), BTreeMap::new());
        for update in updates {
            match update {
                GraphUpdate::UpsertNode(node) => _ = nodes.insert(node.node_id, node),
                GraphUpdate::UpsertChannel(channel) => _ = channels.insert(channel.scid, Some(channel)),
                GraphUpdate::RemoveChannel(scid) => _ = channels.insert(scid, None),
            }
        }
        self.nodes.retain(|node| !nodes.contains_key(&node.node_id));
        self.nodes.extend(nodes.into_values());
        self.nodes.sort_by_key(|node| node.node_id);
        self.channels.retain(|channel| !channels.contains_key(&channel.scid));
        self.channels.extend(channels.into_values().flatten());
        self.channels.sort_by_key(|channel| channel.scid);
    }
}

/// An idempotent change to the graph.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum GraphUpdate {
    UpsertNode(GraphNode) = 0,
    UpsertChannel(GraphChannel) = 1,
    RemoveChannel(Scid) = 2,
}
