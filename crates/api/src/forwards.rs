//! Finished forwards, and the reasons for refusing one.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_admission::{Bucket, Refusal};
use sablewire_proto::{Msat, NodeId, Scid, Tick, Timestamp, onion::FailureCode, prepayment::Quote};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Starts the `limit_name` of a limit that comes from the configuration, and not from `limitpeer`.
pub const NEW_PEER_LIMIT_PREFIX: &str = "switch.new_peer_limits.";

/// Why this node did not send an HTLC.
#[derive(Clone, Debug, PartialEq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, JsonSchema, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum ForwardError {
    #[error("the onion is not valid for this node")]
    InvalidOnion = 0,
    #[error("the onion was forwarded before")]
    OnionReplayed = 1,
    #[error("the node is draining")]
    Draining = 2,
    #[error("the node is overloaded")]
    Overloaded = 3,
    #[error("the node has no ledger heartbeat from the last half dispute window")]
    LedgerUnreachable = 4,
    #[error("the outgoing channel is unknown or closing")]
    UnknownChannel = 5,
    #[error("the outgoing peer is disconnected or unresponsive")]
    PeerUnavailable = 6,
    #[error("amount_msat {amount_msat} is outside the channel's range {min_msat} to {max_msat}")]
    AmountOutOfRange { amount_msat: Msat, min_msat: Msat, max_msat: Msat } = 7,
    #[error("incoming amount {offered_msat} msat is below the outgoing amount plus fee, {required_msat} msat")]
    FeeInsufficient { offered_msat: Msat, required_msat: Msat } = 8,
    #[error("upfront fee {offered_msat} msat is below the required {required_msat} msat")]
    UpfrontFeeInsufficient { offered_msat: Msat, required_msat: Msat } = 9,
    #[error("outgoing expiry {expiry} is outside the range {min_expiry} to {max_expiry}")]
    ExpiryOutOfRange { expiry: Tick, min_expiry: Tick, max_expiry: Tick } = 10,
    #[error("spendable balance {balance_msat} msat is below the required {required_msat} msat")]
    InsufficientBalance { balance_msat: Msat, required_msat: Msat } = 11,
    #[error("all {slot_limit} slots of channel {scid} are in use")]
    SlotsFull { scid: Scid, slot_limit: u32 } = 12,
    #[error("{required_msat} msat in flight or unsettled would exceed max_in_flight_msat {limit_msat}")]
    InFlightCapReached { required_msat: Msat, limit_msat: Msat } = 13,
    #[error("{unsettled_count} fulfilled HTLCs of the channel are unsettled, and the limit for this HTLC is {limit}")]
    SettlesOverdue { unsettled_count: u32, limit: u32 } = 14,
    #[error("{}", .0.describe_reason())]
    Admission(Refusal) = 15,
    #[error("a pending total of {required} would exceed {limit_name} {limit} of peer {peer}")]
    #[serde(rename = "peer_limit_reached")]
    PeerLimitExceeded { peer: NodeId, limit_name: String, limit: u64, required: u64 } = 16,
    #[error("the add never arrived, and the payout of its channel paid its upfront fee")]
    AddNotReceived = 17,
    #[error(
        "spendable balance {balance_msat} msat is below the required {required_msat} msat, because pending forwards \
         hold {held_msat} msat; the oldest is {age_ms} ms old, and peer {peer} sent the largest part"
    )]
    BalanceHeld { balance_msat: Msat, required_msat: Msat, held_msat: Msat, age_ms: u64, peer: NodeId } = 18,
    #[error(
        "claim deadline {claim_deadline} is within the claim margin of tick {tick}, or after the outgoing expiry {expiry}"
    )]
    DeadlineOutOfRange { claim_deadline: Tick, tick: Tick, expiry: Tick } = 19,
    #[error(
        "the outgoing channel is congested, and prepayment {offered_msat} msat is below the required {required_msat} msat"
    )]
    PrepaymentRequired { offered_msat: Msat, required_msat: Msat, min_prepayment_msat: Msat } = 20,
    #[error(
        "the HTLC could hold a slot for {hold_ms} ms, and holds over {short_hold_ms} ms have {long_count} slots; \
         from {limit} on, the reserve admits no more of them"
    )]
    LongHoldLimit { hold_ms: u64, short_hold_ms: u64, long_count: u32, limit: u32, min_prepayment_msat: Msat } = 21,
    #[error("the outgoing peer is stalled or slow, and the sender has asked to avoid such a peer")]
    PeerSlow = 24,
}

impl ForwardError {
    /// Returns the terms on which the node would have forwarded the HTLC, if it tells them to the sender.
    pub fn to_quote(&self) -> Option<Quote> {
        let (min_prepayment, requires_short_hold) = match *self {
            Self::PrepaymentRequired { min_prepayment_msat, .. } => (min_prepayment_msat, false),
            Self::LongHoldLimit { min_prepayment_msat, .. } => (min_prepayment_msat, true),
            _ => return None,
        };
        Some(Quote { min_prepayment, requires_short_hold })
    }

    /// The code that the sender sees.
    pub fn failure_code(&self) -> FailureCode {
        match self {
            Self::InvalidOnion | Self::OnionReplayed => FailureCode::OnionReplayed,
            Self::Draining | Self::LedgerUnreachable => FailureCode::NodeUnavailable,
            Self::Overloaded => FailureCode::NodeOverloaded,
            Self::UnknownChannel | Self::AddNotReceived => FailureCode::UnknownChannel,
            Self::PeerUnavailable => FailureCode::PeerUnavailable,
            Self::PeerSlow => FailureCode::PeerSlow,
            Self::AmountOutOfRange { .. } => FailureCode::AmountOutOfRange,
            Self::FeeInsufficient { .. } | Self::UpfrontFeeInsufficient { .. } => FailureCode::FeeInsufficient,
            Self::PrepaymentRequired { .. } | Self::LongHoldLimit { .. } => FailureCode::PrepaymentRequired,
            Self::ExpiryOutOfRange { .. } => FailureCode::ExpiryOutOfRange,
            Self::DeadlineOutOfRange { .. } => FailureCode::DeadlineTooSoon,
            Self::InsufficientBalance { .. } | Self::BalanceHeld { .. } => FailureCode::InsufficientBalance,
            Self::SlotsFull { .. }
            | Self::InFlightCapReached { .. }
            | Self::SettlesOverdue { .. }
            | Self::PeerLimitExceeded { .. }
            | Self::Admission(_) => FailureCode::ChannelCongested,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum ForwardStatus {
    Settled = 0,
    /// Failed downstream, expired, or removed unpaid by the upstream peer.
    Failed = 1,
    /// Refused by this node.
    LocalFailed = 2,
}

/// One finished forwarding attempt.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, JsonSchema)]
pub struct ForwardEvent {
    /// Consecutive from 0. A restart emits the events since the last snapshot again, under the same indices.
    pub index: u64,
    pub status: ForwardStatus,
    pub received_at_ms: Timestamp,
    pub resolved_at_ms: Timestamp,
    pub incoming_scid: Scid,
    /// The intended channel, unless the onion was invalid.
    pub outgoing_scid: Option<Scid>,
    /// The incoming amount.
    pub amount_msat: Msat,
    pub success_fee_msat: Msat,
    pub upfront_fee_msat: Msat,
    /// The incoming HTLC's flag.
    pub is_endorsed: bool,
    pub bucket: Option<Bucket>,
    /// With a status other than `local_failed`, a refusal that observe-only mode did not enforce.
    pub refusal: Option<ForwardError>,
}

/// The failed events of forwards that were settled afterwards, by the index of the settled event. That event has the
/// upfront fee too, so queries and totals omit the failed one.
pub type SupersededForwards = BTreeMap<u64, ForwardEvent>;

impl ForwardEvent {
    /// Returns an event of which only the incoming channel and the upfront fee are known.
    pub fn new(status: ForwardStatus, incoming_scid: Scid, upfront_fee_msat: Msat, received_at_ms: Timestamp) -> Self {
        Self {
            index: 0,
            status,
            received_at_ms,
            resolved_at_ms: received_at_ms,
            incoming_scid,
            outgoing_scid: None,
            amount_msat: Msat::ZERO,
            success_fee_msat: Msat::ZERO,
            upfront_fee_msat,
            is_endorsed: false,
            bucket: None,
            refusal: None,
        }
    }
}
