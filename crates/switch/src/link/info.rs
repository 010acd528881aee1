//! The stored part of a link that rarely changes.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{
    Side,
    graph::ChannelPolicy,
    ledger::{ChannelRecord, CloseReason},
};

use crate::{circuit::Usage, clock::NodeTime};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum LinkPhase {
    Open,
    /// This node adds no more HTLCs. The initiator submits the agreement.
    ShuttingDown {
        is_initiator: bool,
    },
    /// This node has signed the payouts, so the balances must not change.
    Agreed {
        is_initiator: bool,
    },
    /// The operator asked for a force-close, which waits a while for the channel to be verified.
    ForceRequested {
        requested_at: NodeTime,
    },
    /// The channel accepts no more proofs or releases, and its payout is not booked yet.
    Frozen(CloseReason),
    PaidOut,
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
