//! The views of a node, its channels and their HTLCs.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{
    HtlcId, LockHash, Msat, NodeId, PaymentHash, Scid, Tick,
    graph::ChannelPolicy,
    ledger::{Account, CloseReason},
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The longest that a planned stop waits for HTLCs. Those that remain resume at the next start.
pub const STOP_GRACE_MS: u64 = 2000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ChannelState {
    Open,
    Closing,
    Closed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ChannelView {
    pub scid: Scid,
    pub peer: NodeId,
    pub peer_alias: String,
    pub state: ChannelState,
    /// The channel can carry a new HTLC now.
    pub is_active: bool,
    /// The peer has confirmed the state since the node started, or the channel is closed. Otherwise the balances may be stale.
    pub is_confirmed: bool,
    pub capacity_msat: Msat,
    /// The ledger's payout once the channel is closed.
    pub local_balance_msat: Msat,
    pub remote_balance_msat: Msat,
    /// Both directions.
    pub in_flight_msat: Msat,
    /// HTLCs that hold a slot.
    pub outgoing_htlc_count: u32,
    pub incoming_htlc_count: u32,
    /// The peaks are sampled at each add, over the HTLCs that hold a slot.
    pub peak_outgoing_htlc_count: u32,
    pub peak_outgoing_in_flight_msat: Msat,
    pub policy: ChannelPolicy,
    /// As the side that started the close gave it.
    pub close_reason: Option<CloseReason>,
    /// Whether this node started the close, or null if the channel is open.
    pub is_close_initiator: Option<bool>,
    /// The node lost data and restored this channel from its peer.
    pub was_rebuilt: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum HtlcState {
    Pending,
    /// The preimage is known and the settle is outstanding.
    Fulfilled,
    /// The HTLC is released or expired and its removal is outstanding.
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct HtlcView {
    pub scid: Scid,
    pub id: HtlcId,
    pub is_incoming: bool,
    pub state: HtlcState,
    pub amount_msat: Msat,
    /// A forwarder does not learn the payment hash of an attempt lock, and repeats `lock_hash` here.
    pub payment_hash: PaymentHash,
    pub lock_hash: LockHash,
    pub expiry_tick: Tick,
    /// If the lock has a claim deadline, the registry decides the HTLC at this tick.
    pub claim_deadline_tick: Option<Tick>,
    /// The time since this node received or added the HTLC.
    #[serde(default)]
    pub age_ms: u64,
    /// The other channel of a forwarded HTLC.
    pub linked_scid: Option<Scid>,
    /// That of its channel. If false, the HTLC may have been resolved.
    pub is_confirmed: bool,
}

impl HtlcView {
    /// A planned stop waits for the HTLC. An older one is a hold, which is unlikely to end within the grace period.
    pub fn delays_stop(&self) -> bool {
        self.state != HtlcState::Failed && self.age_ms < STOP_GRACE_MS
    }
}

/// Lifetime totals. They survive restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Totals {
    pub success_fee_earned_msat: Msat,
    pub upfront_fee_earned_msat: Msat,
    pub success_fee_paid_msat: Msat,
    pub upfront_fee_paid_msat: Msat,
    pub sent_msat: Msat,
    pub received_msat: Msat,
    pub incoming_add_count: u64,
    /// Incoming HTLCs that a proof or a close has removed.
    pub incoming_removed_count: u64,
    pub outgoing_add_count: u64,
    pub settled_forward_count: u64,
    pub failed_forward_count: u64,
    pub refused_forward_count: u64,
    /// Outgoing HTLCs that reached their expiry unanswered.
    pub expired_htlc_count: u64,
    /// Forwarded HTLCs that were failed upstream only at or after their incoming expiry.
    pub late_failure_count: u64,
    pub signed_proof_count: u64,
    pub wal_record_count: u64,
    /// Funds that arrived for no invoice and no forward, such as those of a second payer of a plain lock. They are no fee.
    #[serde(default)]
    pub surplus_msat: Msat,
    /// HTLCs that were paid into the ledger account.
    #[serde(default)]
    pub received_late_settle_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct NodeInfo {
    pub node_id: NodeId,
    pub network_id: NodeId,
    pub alias: String,
    pub address: String,
    /// The release that the process runs. Empty from a release that did not report it.
    #[serde(default)]
    pub version: String,
    /// An estimate from the last heartbeat.
    pub tick: Tick,
    /// The node has a ledger connection, and a recent heartbeat on it. Otherwise channels may be missing, and `tick` and
    /// `account` are old, or 0 after a start.
    pub is_synced: bool,
    pub is_draining: bool,
    /// The disk is a backup, a copy or empty, and some channel has not been rebuilt yet.
    pub is_stale: bool,
    /// A peer or the ledger has shown that the disk was stale. Totals and history omit what was lost.
    pub has_lost_data: bool,
    /// Why the witness could not check the data directory at the start, or its latest fault since.
    pub witness_warning: Option<String>,
    /// Channels that are not closed, or whose payout is not booked yet.
    pub channel_count: usize,
    pub active_channel_count: usize,
    /// Channels whose `is_confirmed` is false.
    pub unconfirmed_channel_count: usize,
    /// HTLCs in the newest proofs of both directions.
    pub pending_htlc_count: usize,
    pub pending_payment_count: usize,
    /// Null before the first heartbeat.
    #[serde(default)]
    pub ledger: Option<LedgerTerms>,
    /// The ledger account at the last heartbeat.
    pub account: Account,
    /// The ledger fees that the account could not cover. The next deposit repays them.
    pub fee_debt_msat: Msat,
    /// What the node still has to pay its peers through the ledger.
    pub pending_late_settle_msat: Msat,
    /// Null if the node has no standby.
    pub standby: Option<crate::StandbyStatus>,
    pub totals: Totals,
}

/// The ledger's parameters that concern a node's operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LedgerTerms {
    pub tick_ms: u64,
    /// The node or a watchtower must answer a force-close within this time.
    pub dispute_window_ticks: u64,
    pub transaction_fee_msat: Msat,
}

/// The operator's limits on the pending HTLCs of one peer, over all its channels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PeerLimits {
    pub max_incoming_htlc_count: Option<u32>,
    pub max_incoming_msat: Option<Msat>,
    pub max_outgoing_htlc_count: Option<u32>,
    pub max_outgoing_msat: Option<Msat>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct HtlcQuery {
    /// Only the HTLCs of this channel.
    pub scid: Option<Scid>,
}
