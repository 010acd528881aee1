//! The state space. Channel `i` has node `i` as its payer and node `i + 1` as its payee.

use crate::RouteModel;

pub const NODE_COUNT: usize = 4;
pub(crate) const CHANNEL_COUNT: usize = NODE_COUNT - 1;
pub(crate) const SENDER: usize = 0;
pub(crate) const RECEIVER: usize = NODE_COUNT - 1;
/// Ticks matter only relative to the expiries, so one tick stands for each interval between two of them.
pub(crate) const LAST_TICK: u8 = CHANNEL_COUNT as u8;

pub(crate) fn get_expiry(channel_index: usize) -> u8 {
    LAST_TICK - channel_index as u8
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Proof {
    #[default]
    Initial,
    /// Sequence 1, with the HTLC.
    Added,
    /// Sequence 2, with the amount transferred.
    Settled,
    /// Sequence 2, unpaid.
    Removed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Release {
    /// Sequence 1 or lower, without the HTLC.
    #[default]
    Empty,
    /// Sequence 1, with the HTLC.
    Named,
    /// Sequence 2, which no longer has the HTLC. Failing any other HTLC produces it.
    Later,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Evidence {
    pub proof: Proof,
    pub release: Release,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct ChannelEnd {
    pub evidence: Evidence,
    /// What this end gave to the ledger when it started a force-close or learned of one.
    pub submitted: Option<Evidence>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum IncomingState {
    Pending,
    Fulfilled,
    Lapsed,
    Owed,
    Failed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct OutgoingHtlc {
    pub is_source_resolved: bool,
    pub is_fulfilled: bool,
    pub will_settle: bool,
    /// Lost in a crash.
    pub has_statement: bool,
    /// Set by a crash.
    pub is_recovered: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct NodeState {
    pub upstream: ChannelEnd,
    pub downstream: ChannelEnd,
    pub incoming: Option<IncomingState>,
    pub outgoing: Option<OutgoingHtlc>,
    /// Whether the sender or the receiver has told its user that the payment succeeded, or that it failed.
    pub reported_success: Option<bool>,
    pub has_revealed_preimage: bool,
}

/// Every message that was ever sent on a channel. Each can arrive at any later time, and repeatedly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct SentMessages {
    /// The newest proof. The earlier ones are implied.
    pub proof: Proof,
    pub has_release: bool,
    pub has_fulfill: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    pub(crate) tick: u8,
    pub(crate) registration_tick: Option<u8>,
    /// The latest deadline among the claims that may be on their way into a block.
    pub(crate) claim_deadline: u8,
    pub(crate) nodes: [NodeState; NODE_COUNT],
    /// Each node's durable state, if that differs from its memory.
    pub(crate) disks: [Option<NodeState>; NODE_COUNT],
    pub(crate) sent: [SentMessages; CHANNEL_COUNT],
    /// An outage has lasted longer than `max_stall_ticks`.
    pub(crate) has_stalled: bool,
}

impl ChannelEnd {
    pub fn is_frozen(&self) -> bool {
        self.submitted.is_some()
    }
}

impl NodeState {
    /// Whether the incoming HTLC cannot be claimed, but its payer may still settle it.
    pub fn depends_on_settle(&self) -> bool {
        self.incoming == Some(IncomingState::Lapsed)
            || (self.incoming == Some(IncomingState::Failed) && self.outgoing.is_some())
    }
}

impl State {
    /// An honest sender has sent its add.
    pub(crate) fn new(model: &RouteModel) -> Self {
        let mut state = Self::default();
        if model.is_honest(SENDER) {
            state.nodes[SENDER].outgoing = Some(OutgoingHtlc::default());
            state.nodes[SENDER].downstream.evidence.proof = Proof::Added;
            state.sent[SENDER].proof = Proof::Added;
        }
        state
    }

    pub(crate) fn is_registered_in_time(&self, channel_index: usize) -> bool {
        self.registration_tick.is_some_and(|tick| tick < get_expiry(channel_index))
    }

    /// Whether the ledger signs an expiry statement for the channel's HTLC.
    pub(crate) fn is_expired(&self, channel_index: usize) -> bool {
        self.tick >= get_expiry(channel_index) && !self.is_registered_in_time(channel_index)
    }

    pub(crate) fn is_closing(&self, channel_index: usize) -> bool {
        self.nodes[channel_index].downstream.is_frozen() || self.nodes[channel_index + 1].upstream.is_frozen()
    }

    pub(crate) fn count_closes(&self) -> usize {
        (0..CHANNEL_COUNT).filter(|index| self.is_closing(*index)).count()
    }
}
