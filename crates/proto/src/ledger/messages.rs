//! What a node and the ledger exchange over one ordered connection.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{
    AbsenceChange, Acquisition, ChannelRecord, DiskToken, DiskTokenPair, NodeGrant, PeerEvidence, StandbyEvent,
    StandbyRequest,
};
use crate::{
    CircuitTag, HtlcId, InstanceId, LockHash, Msat, NodeId, Scid, Side, Signature, Tick, Timestamp,
    crypto::Signable,
    graph::{ChannelPolicy, GraphNode, GraphUpdate},
    lock::Opening,
    proof::{
        CarrierReceipt, ChannelEvidence, CloseAgreement, ExpiryStatement, HashLock, Htlc, ProofHeader, SettledHtlc,
        Signed,
    },
    splice::{Splice, WithdrawalConsent},
};

/// The most claims in one [`Operation::RegisterPreimages`].
pub const MAX_CLAIM_COUNT: usize = 128;
/// The most entries in [`ChannelRules::allowed_peers`].
pub const MAX_ALLOWED_PEER_COUNT: usize = 1024;
/// The ledger ignores further entries of [`Acquisition::predecessors`].
pub const MAX_PREDECESSOR_COUNT: usize = 256;

/// The most graph updates that precede a heartbeat.
pub const MAX_INLINE_UPDATE_COUNT: u64 = 32;

/// The ledger's state at tick 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Genesis {
    pub accounts: Vec<GenesisAccount>,
    pub nodes: Vec<GraphNode>,
    pub channels: Vec<GenesisChannel>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenesisAccount {
    pub node_id: NodeId,
    pub balance_msat: Msat,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenesisChannel {
    pub scid: Scid,
    pub nodes: [NodeId; 2],
    pub deposits: [Msat; 2],
    pub policies: [ChannelPolicy; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[derive(schemars::JsonSchema)]
pub struct Account {
    pub balance_msat: Msat,
    pub fee_paid_msat: Msat,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[derive(schemars::JsonSchema)]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum CloseReason {
    Cooperative = 0,
    OperatorRequest = 1,
    ProtocolViolation = 2,
    /// The peer left an owed HTLC unsettled for the force-close timeout.
    SettleOverdue = 3,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum ChannelStatus {
    Open = 0,
    /// Evidence is accepted at ticks before `dispute_end`.
    Closing {
        initiator: Side,
        reason: CloseReason,
        dispute_end: Tick,
        has_submitted: [bool; 2],
    } = 1,
    Closed {
        initiator: Side,
        reason: CloseReason,
        tick: Tick,
        payouts: [Msat; 2],
        /// Which sides signed the agreement or submitted evidence.
        has_submitted: [bool; 2],
    } = 2,
}

/// A request to register `opening`, dropped without a fee from the tick `deadline` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    pub opening: Opening,
    pub deadline: Tick,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Registration {
    pub opening: Opening,
    pub tick: Tick,
}

/// The channels that a node lets others open to it. The ledger enforces them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ChannelRules {
    pub min_capacity_msat: Msat,
    /// Counts the unclosed channels that the peer has opened.
    pub max_channels_per_peer: u32,
    /// `None` allows every peer. At most `MAX_ALLOWED_PEER_COUNT`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub allowed_peers: Option<Vec<NodeId>>,
}

impl Default for ChannelRules {
    fn default() -> Self {
        Self { min_capacity_msat: Msat(1_000_000), max_channels_per_peer: 16, allowed_peers: None }
    }
}

/// What one side's evidence in a dispute may contain that the other side has not received.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalState {
    pub recent_updates: RecentUpdates,
    /// The ids in the side's own release.
    pub released_ids: Vec<HtlcId>,
    /// The sequence of the other side's proof in this side's evidence.
    pub received_sequence: u64,
    /// The rank of the other side's release in this side's evidence.
    pub received_release_rank: (u64, u64),
}

/// Explains a payout to the payee. The ledger does not verify it, and it does not affect the payout.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RecentUpdates {
    /// A payee whose newest proof is older has lost data.
    pub acknowledged_sequence: u64,
    /// The payer's last settles, newest first, at most `MAX_PROOF_HTLC_COUNT`.
    pub settles: Vec<SettledHtlc>,
    /// Of the newest unacknowledged adds, at most `MAX_PROOF_HTLC_COUNT`.
    pub upfront_fees: Vec<(HtlcId, Msat)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Operation {
    AnnounceNode(GraphNode) = 0,
    /// Moves `capacity` from the author's account into a new channel, of which `push` starts on the peer's side.
    /// The author is `Side::First`.
    OpenChannel {
        peer: NodeId,
        capacity: Msat,
        push: Msat,
        policy: ChannelPolicy,
        /// Allows a `push` to a peer that has neither an announcement nor funds, as a mistyped id has.
        allows_unknown_peer: bool,
    } = 1,
    UpdatePolicy {
        scid: Scid,
        policy: ChannelPolicy,
    } = 2,
    CooperativeClose {
        agreement: CloseAgreement,
        signatures: [Signature; 2],
    } = 3,
    /// Starts the dispute window of an open channel, or responds in that of a closing one.
    ForceClose {
        scid: Scid,
        reason: CloseReason,
        evidence: Box<ChannelEvidence>,
        recent_updates: RecentUpdates,
        /// One for each HTLC in the peer's proof, followed by one for each HTLC in the author's proof.
        circuit_tags: Vec<CircuitTag>,
        /// The author's own proof may be one that it has abandoned. It counts only if the peer submits no current evidence.
        is_stale: bool,
    } = 4,
    RegisterPreimages(Vec<Claim>) = 5,
    /// Pays an HTLC that left its channel unpaid, from the author's account to the peer's. It is applied once for each
    /// channel, payer and HTLC id.
    SettleLate(LateSettle) = 6,
    /// Moves `amount` from the author's account to that of `payee`. Its nonce is retained forever.
    Transfer {
        payee: NodeId,
        amount: Msat,
    } = 7,
    SetChannelRules(ChannelRules) = 8,
    /// A `SettleLate` that moves no funds between accounts. It registers `opening` instead, which makes the carrier of
    /// `receipt` owed.
    SettleLateInChannel {
        settle: LateSettle,
        receipt: Box<Signed<CarrierReceipt>>,
        opening: Opening,
    } = 9,
    /// Moves `amount` from the author's account to its balance in an open channel. Its nonce is retained forever.
    Deposit {
        scid: Scid,
        amount: Msat,
    } = 20,
    /// The reverse of a `Deposit`, with the signature of the author's peer.
    Withdraw(Box<Signed<WithdrawalConsent>>) = 21,
    /// Has no effect, and so only returns the receipt of an earlier transaction with its nonce.
    QueryReceipt = 22,
    /// Stands in for the author's evidence in a dispute, until the author submits that. A watchtower holds it signed, and
    /// anybody may submit it.
    WatchtowerResponse {
        scid: Scid,
        evidence: Box<PeerEvidence>,
    } = 30,
}

/// The settle of an HTLC through the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LateSettle {
    pub scid: Scid,
    pub htlc: SettledHtlc,
}

impl LateSettle {
    /// The id of the refund that pays the upfront fees of the adds that a payout lacks.
    pub const FEE_REFUND_ID: HtlcId = HtlcId(u64::MAX - 1);

    /// Returns the id of a *refund*, a late settle that returns an overpayment. `cause` is the id of the peer's late
    /// settle that overpaid, or `None` for the payout. No channel lives to assign such an id to an HTLC.
    pub fn compute_refund_id(cause: Option<HtlcId>) -> HtlcId {
        HtlcId(cause.map_or(u64::MAX, |id| id.0 | (1 << 63)))
    }

    pub fn is_refund(&self) -> bool {
        self.htlc.id == Self::compute_refund_id(Some(self.htlc.id))
    }
}

/// The ledger applies each `(author, nonce)` at most once, and answers a repeat with the first result.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Transaction {
    pub author: NodeId,
    /// Random, so that a node that lost its disk needs no counter.
    pub nonce: u64,
    pub operation: Operation,
}

impl Signable for Transaction {
    const DOMAIN: &'static str = "transaction";
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Receipt {
    Applied = 0,
    ChannelOpened(Scid) = 1,
    /// The registration, new or earlier, of each claimed preimage that has one.
    Registered(Vec<Registration>) = 2,
    Rejected(String) = 3,
    /// The transfer that has this nonce. A repeat with other arguments changes nothing.
    Transferred {
        payee: NodeId,
        amount: Msat,
    } = 4,
    /// The splice that has this nonce. A repeat with other arguments changes nothing.
    Spliced(Splice) = 10,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum LedgerRequest {
    /// Asks to be the one process that runs the connection's node. Answered by [`LedgerEvent::Ownership`].
    AcquireNode(Box<Acquisition>) = 0,
    /// Answers [`LedgerEvent::Challenge`], so that `challenger` is refused.
    KeepNode { challenger: InstanceId } = 1,
    /// Answered by [`LedgerEvent::Channels`] with every channel of `node_id`, closed ones too, then by
    /// [`LedgerEvent::LateSettles`] with those after the first `late_settle_count`, and again on each change.
    Subscribe { node_id: NodeId, late_settle_count: u64 } = 2,
    /// Answered by the graph changes after `graph_version`, if there are at most `MAX_INLINE_UPDATE_COUNT`, and then by
    /// [`LedgerEvent::Heartbeat`].
    Heartbeat { sent_at: Timestamp, graph_version: u64 } = 3,
    /// Answered by [`LedgerEvent::Receipt`] once the transaction is durable in a block or is rejected, after the
    /// channel changes that it caused.
    Submit(Box<Signed<Transaction>>) = 4,
    /// Answered by [`LedgerEvent::Registry`]. At most `MAX_STATEMENT_LOCK_COUNT` locks.
    QueryRegistry { request_id: u64, locks: Vec<HashLock> } = 5,
    /// Answered by [`LedgerEvent::Payout`] if the channel is closed and the connection's node is one of its ends. At most
    /// twice `MAX_PROOF_HTLC_COUNT` hashes.
    QueryPayout { scid: Scid, lock_hashes: Vec<LockHash> } = 6,
    /// Answered by [`LedgerEvent::Standby`], without waiting for a tick.
    Standby(Box<StandbyRequest>) = 7,
    /// Stores the generation of the node's API tokens, without waiting for a tick. Ignored unless the node has had a grant,
    /// and `generation` exceeds the stored one.
    RaiseTokenGeneration { generation: u32 } = 8,
    /// Answered by [`LedgerEvent::GrantedInstance`].
    QueryGrantedInstance = 9,
    /// Stores the pair's newest token, without waiting for a tick. Ignored unless the connection is the node's owner, and the
    /// pair matches the stored token. [`Heartbeat::disk_token`] shows the result.
    StoreDiskToken(DiskTokenPair) = 10,
    /// A `Submit` of claims on a second connection of the node's process. Ignored unless that process has the stored grant and disk
    /// token, so that a superseded process cannot use it.
    SubmitAsOwner { instance_id: InstanceId, disk_tokens: DiskTokenPair, transaction: Box<Signed<Transaction>> } = 11,
    /// A `Subscribe` from a client that has the [`super::SubscribedRecords`] with `digest`. If those are current,
    /// [`LedgerEvent::RecordsUnchanged`] replaces their events.
    Resubscribe { node_id: NodeId, late_settle_count: u64, digest: [u8; 32] } = 40,
    /// While `is_enabled`, [`LedgerEvent::Absences`] precedes the answer to a heartbeat request if the list has changed.
    WatchAbsences { is_enabled: bool } = 41,
}

/// The sums of an account's transfers, modulo 2^64.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TransferTotals {
    pub received_msat: u64,
    pub sent_msat: u64,
}

/// Every change to a subscribed channel through `tick` precedes this on the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// The request's `sent_at`, or `None` if the ledger sent this unrequested because its ticks had stalled.
    pub requested_at: Option<Timestamp>,
    pub tick: Tick,
    pub tick_ms: u64,
    /// False while the ledger holds its clock at tick 0 until a test network is ready.
    pub is_ticking: bool,
    pub dispute_window_ticks: u64,
    pub transaction_fee: Msat,
    pub registration_fee: Msat,
    pub account: Account,
    pub fee_debt: Msat,
    pub transfers: TransferTotals,
    /// No other process gets the node for this long after the request. 0 unless the owner has requested the heartbeat.
    pub lease_ms: u64,
    pub disk_token: DiskToken,
    /// A genesis graph has version 1. A node that is further behind than the inline updates uses the graph service.
    pub graph_version: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegistryAnswer {
    pub request_id: u64,
    /// The newest durable block.
    pub tick: Tick,
    /// The registration of each queried hash that has one, timely or not.
    pub registrations: Vec<Registration>,
    /// The queried locks with `deadline() <= tick` and no earlier registration, if there are any.
    pub statement: Option<Signed<ExpiryStatement>>,
    /// A registration of the querying node from another connection is still queued. A restored node may have
    /// forgotten it.
    pub has_foreign_submission: bool,
    /// The querying node's owed HTLCs with a queried plain lock that the payee's evidence in a force-close claims.
    pub claimed_htlcs: Vec<(Scid, Htlc)>,
}

/// The proof by which a force-close paid one direction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaidProof {
    pub header: ProofHeader,
    pub htlcs: Vec<Htlc>,
    /// Those of `htlcs` that the payout includes, in ascending order.
    pub paid_ids: Vec<HtlcId>,
}

/// How the payout of a closed channel came about.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayoutAnswer {
    pub scid: Scid,
    /// Empty if the peer has submitted no evidence.
    pub peer_state: FinalState,
    /// Indexed by the payer's side. `None` after a cooperative close, and after a payout under storage format 1.
    pub paid_proofs: Option<[PaidProof; 2]>,
    /// Of the queried hashes and of the paid HTLCs.
    pub registrations: Vec<Registration>,
    /// The tags that the peer has submitted for this side's unpaid HTLCs, in ascending order of id.
    pub outgoing_tags: Vec<(HtlcId, CircuitTag)>,
    /// Only the peer has submitted evidence, and has declared its disk stale.
    pub is_peer_stale: bool,
    /// The sum of the peer's late settles for the HTLCs that are in its paid proof or follow it.
    pub repeated_amount: Msat,
}

/// Which of several processes with one seed runs the node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Ownership {
    Granted(Signed<NodeGrant>) = 0,
    /// Another process may be running. `Refused` follows if it answers a challenge, and `Granted` if its lease ends.
    Contested = 1,
    /// Another process has the node. The ledger ignores all further requests on this connection.
    Refused = 2,
    /// Directly precedes `Granted`, or an immediate `Refused`, if the disk lacks this stored token.
    StaleDisk(DiskToken) = 3,
    /// The process has the grant, but lacks the stored token: it is a clone, or has returned to a memory snapshot. The
    /// ledger ignores all further requests on this connection.
    StaleProcess = 4,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum LedgerEvent {
    Channels(Vec<ChannelRecord>) = 0,
    Heartbeat(Heartbeat) = 1,
    Receipt {
        nonce: u64,
        receipt: Receipt,
    } = 2,
    Registry(RegistryAnswer) = 3,
    Payout(Box<PayoutAnswer>) = 4,
    /// Payments to the subscribed node, numbered consecutively from 0.
    LateSettles {
        first_index: u64,
        settles: Vec<LateSettle>,
    } = 5,
    /// The subscribed node's rules, sent at the subscription before its channels.
    ChannelRules(ChannelRules) = 6,
    /// The grants of the subscribed node's peers, sent at the subscription before its channels, and on each change.
    PeerGrants(Vec<Signed<NodeGrant>>) = 7,
    Ownership(Ownership) = 8,
    /// Another instance asks for this node.
    Challenge {
        challenger: InstanceId,
    } = 9,
    /// The updates that end at `version`.
    GraphUpdates {
        version: u64,
        updates: Vec<GraphUpdate>,
    } = 11,
    Standby(Box<StandbyEvent>) = 12,
    /// The node has revoked the API tokens of all lower generations. Goes to each of its connections on a change. Unless it
    /// is 0, it also precedes the answer to an acquisition and to a [`StandbyRequest::Query`].
    TokenGeneration(u32) = 13,
    /// The process that has the stored grant of the connection's node.
    GrantedInstance(Option<InstanceId>) = 14,
    /// Answers [`LedgerRequest::Resubscribe`]. The client delivers its own copy of the records instead.
    RecordsUnchanged = 40,
    /// The changes of the list of absent nodes, which is empty when the client starts to watch it.
    Absences(Vec<AbsenceChange>) = 41,
    /// The subscribed node's channels whose peer has just become absent.
    AbsentPeers(Vec<Scid>) = 42,
}
