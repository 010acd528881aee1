//! Decodes the states and blocks of storage format 1.
//!
//! Only the types whose encoding has changed since are repeated here. A converted block has [`RuleSet::Format1`], so
//! converting a state and applying a block commute: replicas agree whichever snapshot each of them started from.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{
    HtlcId, LockHash, Msat, NodeId, Preimage, Scid, Side, Signature, Tick, encode,
    graph::{ChannelPolicy, GraphNode, GraphUpdate},
    ledger::{self, ChannelRecord, CloseReason, LedgerParameters},
    lock::Opening,
    proof::{ChannelEvidence, CloseAgreement, SettledHtlc},
};

use crate::{ClockAction, RuleSet, state::AccountState};

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct LedgerState {
    parameters: LedgerParameters,
    tick: Tick,
    is_ticking: bool,
    accounts: BTreeMap<NodeId, AccountState>,
    nodes: BTreeMap<NodeId, GraphNode>,
    channels: BTreeMap<Scid, ChannelRecord>,
    last_assigned_scid: Scid,
    disputes: BTreeMap<Scid, Box<[ChannelEvidence; 2]>>,
    final_states: BTreeMap<(Scid, Side), FinalState>,
    payout_schedule: BTreeSet<(Tick, Scid)>,
    registry: BTreeMap<LockHash, (Preimage, Tick)>,
    graph_version: u64,
    graph_updates: VecDeque<GraphUpdate>,
    transaction_counts: [u64; 7],
}

#[derive(BorshSerialize, BorshDeserialize)]
struct FinalState {
    recent_updates: RecentUpdates,
    released_ids: Vec<HtlcId>,
    received_sequence: u64,
    received_release_rank: (u64, u64),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct RecentUpdates {
    acknowledged_sequence: u64,
    settles: Vec<(HtlcId, Preimage)>,
    upfront_fees: Vec<(HtlcId, Msat)>,
}

#[derive(BorshDeserialize)]
struct Block {
    clock: ClockAction,
    /// The author, the nonce and the operation.
    transactions: Vec<(NodeId, u64, Operation)>,
}

#[derive(BorshDeserialize)]
enum Operation {
    AnnounceNode(GraphNode),
    OpenChannel { peer: NodeId, capacity: Msat, push: Msat, policy: ChannelPolicy },
    UpdatePolicy { scid: Scid, policy: ChannelPolicy },
    CooperativeClose { agreement: CloseAgreement, signatures: [Signature; 2] },
    ForceClose { scid: Scid, reason: CloseReason, evidence: Box<ChannelEvidence>, recent_updates: RecentUpdates },
    RegisterPreimages(Vec<(Preimage, Tick)>),
}

pub fn decode_state(bytes: &[u8]) -> io::Result<crate::LedgerState> {
    let state: LedgerState = borsh::from_slice(bytes)?;
    let [
        announce_node,
        open_channel,
        update_policy,
        cooperative_close,
        force_close,
        dispute_response,
        register_preimages,
    ] = state.transaction_counts;
    let convert_registration =
        |(hash, (preimage, tick))| (hash, ledger::Registration { opening: Opening::plain(preimage), tick });
    Ok(crate::LedgerState {
        parameters: state.parameters,
        tick: state.tick,
        is_ticking: state.is_ticking,
        accounts: state.accounts,
        nodes: state.nodes,
        channels: state.channels,
        last_assigned_scid: state.last_assigned_scid,
        disputes: state.disputes,
        final_states: state.final_states.into_iter().map(|(key, final_state)| (key, final_state.into())).collect(),
        payout_schedule: state.payout_schedule,
        registry: state.registry.into_iter().map(convert_registration).collect(),
        graph_version: state.graph_version,
        graph_updates: state.graph_updates,
        transaction_counts: ledger::TransactionCounts {
            announce_node,
            open_channel,
            update_policy,
            cooperative_close,
            force_close,
            dispute_response,
            register_preimages,
            ..Default::default()
        },
        ..Default::default()
    })
}

pub fn decode_block(bytes: &[u8]) -> io::Result<crate::Block> {
    let Block { clock, transactions } = borsh::from_slice(bytes)?;
    let transactions = transactions.into_iter().map(|(author, nonce, operation)| ledger::Transaction {
        author,
        nonce,
        operation: operation.into(),
    });
    Ok(crate::Block { rule_set: RuleSet::Format1, clock, transactions: transactions.collect(), ..Default::default() })
}

/// Encodes a state to which no block has been applied. Replicas compare the hash of these bytes, so it must not depend
/// on the version that created a data directory.
pub fn encode_genesis(state: &crate::LedgerState) -> Vec<u8> {
    encode(&LedgerState {
        parameters: state.parameters,
        is_ticking: state.is_ticking,
        accounts: state.accounts.clone(),
        nodes: state.nodes.clone(),
        channels: state.channels.clone(),
        graph_version: state.graph_version,
        ..LedgerState::default()
    })
}

impl From<FinalState> for ledger::FinalState {
    fn from(FinalState { recent_updates, released_ids, received_sequence, received_release_rank }: FinalState) -> Self {
        Self { recent_updates: recent_updates.into(), released_ids, received_sequence, received_release_rank }
    }
}

/// Format 1 listed only unacknowledged settles, without their amounts and expiries, so the list is complete for no id.
impl From<RecentUpdates> for ledger::RecentUpdates {
    fn from(RecentUpdates { acknowledged_sequence, settles, upfront_fees }: RecentUpdates) -> Self {
        let convert_settle =
            |(id, preimage)| SettledHtlc { id, amount: Msat::ZERO, expiry: Tick(0), opening: Opening::plain(preimage) };
        let htlcs = settles.into_iter().map(convert_settle).collect();
        Self { acknowledged_sequence, settles: htlcs, upfront_fees }
    }
}

impl From<Operation> for ledger::Operation {
    fn from(operation: Operation) -> Self {
        match operation {
            Operation::AnnounceNode(node) => Self::AnnounceNode(node),
            Operation::OpenChannel { peer, capacity, push, policy } => {
                Self::OpenChannel { peer, capacity, push, policy, allows_unknown_peer: true }
            }
            Operation::UpdatePolicy { scid, policy } => Self::UpdatePolicy { scid, policy },
            Operation::CooperativeClose { agreement, signatures } => Self::CooperativeClose { agreement, signatures },
            Operation::ForceClose { scid, reason, evidence, recent_updates } => Self::ForceClose {
                scid,
                reason,
                evidence,
                recent_updates: recent_updates.into(),
                circuit_tags: Vec::new(),
                is_stale: false,
            },
            Operation::RegisterPreimages(claims) => {
                let convert_claim =
                    |(preimage, deadline)| ledger::Claim { opening: Opening::plain(preimage), deadline };
                Self::RegisterPreimages(claims.into_iter().map(convert_claim).collect())
            }
        }
    }
}
