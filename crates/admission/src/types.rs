//! The inputs and outputs of an admission decision.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A peer's public key.
pub type PeerId = [u8; 32];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum PolicyKind {
    #[default]
    Headroom,
    None,
    UpfrontOnly,
    #[serde(rename = "bolt-1071")]
    Bolt1071,
    #[serde(rename = "bolt-1280")]
    Bolt1280,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdmissionConfig {
    pub policy: PolicyKind,
}

/// The durable scores of all peers.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Reputation {}

/// The congestion signal in its wire form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Headroom(pub [u8; 4]);

impl Headroom {
    pub const UNLIMITED: Self = Self([u8::MAX; 4]);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    pub peer: PeerId,
    pub channel_id: u64,
}

/// An HTLC that fits the outgoing channel's hard limits.
#[derive(Clone, Debug)]
pub struct Request {
    pub now_ms: u64,
    /// `None` for the node's own payment.
    pub incoming: Option<Link>,
    pub outgoing: Link,
    pub amount_msat: u64,
    /// The outgoing channel's advertised fee terms.
    pub base_fee_msat: u64,
    pub fee_rate_ppm: u32,
    /// The upfront fee that this node keeps.
    pub upfront_fee_msat: u64,
    pub remaining_ticks: u64,
    pub tick_ms: u64,
    pub is_endorsed: bool,
    pub headroom: Headroom,
    /// The outgoing channel's slot limit.
    pub slot_limit: u32,
    /// The lesser of the outgoing channel's in-flight cap and its spendable plus in-flight balance.
    pub liquidity_limit_msat: u64,
    /// The incoming channel's limits, or 0 for the node's own payment.
    pub incoming_slot_limit: u32,
    pub incoming_liquidity_limit_msat: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bucket {
    General,
    Protected,
    Congestion,
}

/// An admitted HTLC. The caller stores it until the HTLC is resolved.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    /// The flag of the outgoing HTLC.
    pub is_endorsed: bool,
    /// The signal of the outgoing HTLC.
    pub headroom: Headroom,
    pub bucket: Bucket,
}

/// The rule that refused an HTLC, with its numbers.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Refusal {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Resolution {
    pub now_ms: u64,
    /// From the add to the fulfill or the failure, without this node's own downtime.
    pub hold_ms: u64,
    pub is_fulfilled: bool,
    /// The outgoing peer was disconnected or unresponsive at some time during the hold.
    pub was_peer_offline: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Settlement {
    pub now_ms: u64,
    /// From the fulfill to the incoming peer's settle or removal, without this node's own downtime.
    pub delay_ms: u64,
    /// The success fee was earned.
    pub is_paid: bool,
    /// The incoming peer was disconnected or unresponsive at some time during the delay.
    pub was_peer_offline: bool,
}
