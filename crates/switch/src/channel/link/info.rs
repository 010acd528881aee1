//! The stored part of a link that rarely changes.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{
    HtlcId, Side, Tick,
    graph::ChannelPolicy,
    ledger::{ChannelRecord, CloseReason},
};

use crate::{forwarding::Usage, runtime::NodeTime};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum LinkPhase {
    Open = 0,
    /// This node adds no more HTLCs. The initiator submits the agreement.
    ShuttingDown {
        is_initiator: bool,
    } = 1,
    /// This node has signed the payouts, so the balances must not change.
    Agreed {
        is_initiator: bool,
    } = 2,
    /// The operator asked for a force-close, which waits a while for the channel to be verified.
    ForceRequested {
        requested_at: NodeTime,
    } = 3,
    /// The channel accepts no more proofs or releases, and its payout is not booked yet.
    Frozen(CloseReason) = 4,
    PaidOut = 5,
    /// The operator's cooperative close waits for HTLCs, and the peer does not know of it. From `service_end` on the
    /// channel takes no new HTLC, so that overlapping holds cannot keep it open.
    CloseRequested {
        service_end: Tick,
    } = 6,
}

/// The progress of [`LinkPhase::CloseRequested`], which is not stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CloseWait {
    /// The channel works until the HTLCs below `next_ids`, the outgoing and the incoming one, have ended.
    Serving {
        next_ids: [HtlcId; 2],
    },
    Refusing {
        until: NodeTime,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct LinkInfo {
    pub record: ChannelRecord,
    pub side: Side,
    pub phase: LinkPhase,
    pub policy: ChannelPolicy,
    pub is_policy_published: bool,
    /// Senders may use the fees and expiry delta of each until the given time.
    pub previous_policies: Vec<(ChannelPolicy, NodeTime)>,
    pub was_rebuilt: bool,
    pub peak_usage: Usage,
}

impl LinkInfo {
    pub fn new(record: ChannelRecord, side: Side, default_policy: ChannelPolicy) -> Self {
        let published_policy = record.policies[side.index()];
        Self {
            record,
            side,
            phase: LinkPhase::Open,
            policy: published_policy.unwrap_or(default_policy),
            is_policy_published: published_policy.is_some(),
            previous_policies: Vec::new(),
            was_rebuilt: false,
            peak_usage: Usage::default(),
        }
    }
}
