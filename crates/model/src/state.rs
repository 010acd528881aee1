//! The state space. The records have the names of those in `sablewire_switch::circuit`.
//!
//! Every field is one byte, so a state is hashed and compared as a slice. Doing that field by field dominates the
//! search in an unoptimized build. For the same reason an enum has a variant `None` in place of an `Option`.

use std::hash::{Hash, Hasher};

use bytemuck::{NoUninit, bytes_of};

use crate::{array::define_array, configuration::Hop};

define_array!(FlagPair, bool, [0, 1]);
define_array!(Submissions, Evidence, [0, 1]);
define_array!(PayerPair, PayerEnd, [0, 1]);
define_array!(PayeePair, PayeeEnd, [0, 1]);
define_array!(EndpointPair, EndpointState, [0, 1]);
define_array!(Locks, Lock, [0, 1]);
define_array!(Payers, PayerEnd, [0, 1, 2, 3]);
define_array!(Payees, PayeeEnd, [0, 1, 2, 3]);
define_array!(Channels, Channel, [0, 1, 2, 3]);
define_array!(Endpoints, EndpointState, [0, 1, 2, 3]);
define_array!(Histories, History, [0, 1, 2, 3]);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, NoUninit)]
#[repr(u8)]
pub enum Proof {
    #[default]
    Initial,
    Added,
    Settled,
    Removed,
    /// The same proof as `Removed`, from an update with `RemovalKind::Detached`.
    Detached,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, NoUninit)]
#[repr(u8)]
pub enum Release {
    #[default]
    Empty,
    /// Sequence 1, with the HTLC.
    Named,
    /// Sequence 2, which no longer has the HTLC. Failing any other HTLC produces it.
    Later,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, NoUninit)]
#[repr(C)]
pub struct Evidence {
    pub proof: Proof,
    pub release: Release,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, NoUninit)]
#[repr(u8)]
pub(crate) enum LinkPhase {
    #[default]
    Open,
    Frozen,
    PaidOut,
}

#[derive(Clone, Copy, Debug, Default, NoUninit)]
#[repr(C)]
pub(crate) struct Link {
    pub proof: Proof,
    pub release: Release,
    pub phase: LinkPhase,
    pub is_unverified: bool,
    pub is_stale: bool,
    /// This end has a session, whether or not its connection still exists.
    pub is_active: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, NoUninit)]
#[repr(u8)]
pub(crate) enum RegistryProgress {
    #[default]
    Idle,
    Owed,
    Expired,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, NoUninit)]
#[repr(u8)]
pub(crate) enum IncomingState {
    #[default]
    None,
    Pending,
    Rejected,
    Fulfilled,
    Lapsed,
    Paid,
    Failed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, NoUninit)]
#[repr(u8)]
pub(crate) enum Successor {
    #[default]
    None,
    Forward,
    Prepaid,
    Invoice,
    Unknown,
    /// `Unknown` with an offer.
    Deferred,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, NoUninit)]
#[repr(u8)]
pub(crate) enum ReleaseDelay {
    #[default]
    None,
    SwapLeg,
    UntilSuccessorExpiry,
}

#[derive(Clone, Copy, Debug, Default, NoUninit)]
#[repr(C)]
pub(crate) struct IncomingHtlc {
    pub state: IncomingState,
    pub successor: Successor,
    pub release_delay: ReleaseDelay,
    pub is_detached: bool,
    pub registry: RegistryProgress,
    pub is_query_due: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, NoUninit)]
#[repr(u8)]
pub(crate) enum OutgoingState {
    #[default]
    None,
    /// Includes `Answered`, which differs only in holding no slot.
    Offered,
    Failed,
    Settling,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, NoUninit)]
#[repr(u8)]
pub(crate) enum Source {
    #[default]
    None,
    Forward,
    Payment,
    Unknown,
}

/// What the last decision about an outgoing HTLC has scheduled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, NoUninit)]
#[repr(u8)]
pub(crate) enum Task {
    #[default]
    None,
    Query,
    AwaitStallTimeout,
    Settle,
    Remove,
    Detach,
    SettleLate,
}

#[derive(Clone, Copy, Debug, Default, NoUninit)]
#[repr(C)]
pub(crate) struct OutgoingHtlc {
    pub state: OutgoingState,
    pub source: Source,
    pub is_detached: bool,
    pub is_fulfilled: bool,
    pub is_added_since_start: bool,
    /// The HTLC is an orphan from a payout that does not have its circuit tag.
    pub is_tag_missing: bool,
    pub registry: RegistryProgress,
    pub task: Task,
}

/// What the payer of a hop knows about it.
#[derive(Clone, Copy, Debug, Default, NoUninit)]
#[repr(C)]
pub(crate) struct PayerEnd {
    pub link: Link,
    pub htlc: OutgoingHtlc,
    pub acknowledged_sequence: u8,
    pub is_onion_erased: bool,
}

#[derive(Clone, Copy, Debug, Default, NoUninit)]
#[repr(C)]
pub(crate) struct PayeeEnd {
    pub link: Link,
    pub htlc: IncomingHtlc,
    pub retransmitted_sequence: u8,
    pub has_orphan_settle: bool,
    pub has_received_late_settle: bool,
    pub has_booked_surplus: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, NoUninit)]
#[repr(u8)]
pub(crate) enum Status {
    /// An open invoice, or a payment without a record.
    #[default]
    Open,
    /// An accepted invoice, or a payment with an attempt.
    Pending,
    Settled,
    /// A cancelled invoice, or a failed payment.
    Failed,
    OutcomeUnknown,
}

/// The record of a payment or an invoice.
#[derive(Clone, Copy, Debug, Default, NoUninit)]
#[repr(C)]
pub(crate) struct EndpointState {
    pub status: Status,
    pub accepted_hop: u8,
    /// The payment or the invoice precedes the last start.
    pub is_stored: bool,
    /// The payment or the invoice precedes the end of the lost period.
    pub is_restored: bool,
    /// The status has become `Failed` since the last start, and is withdrawn if the disk turns out to be stale.
    pub is_failure_provisional: bool,
    /// The invoice has the `payment_id` of its accepted HTLC, which a cancellation erases.
    pub has_payment_id: bool,
    pub waiting_part: WaitingPart,
    pub paid_part_count: u8,
}

/// The part in an invoice's incomplete set, which is not stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, NoUninit)]
#[repr(u8)]
pub(crate) enum WaitingPart {
    #[default]
    None,
    New,
    Retransmitted,
}

/// The state, besides its channels and endpoints, of the node that can roll back.
#[derive(Clone, Copy, Debug, Default, NoUninit)]
#[repr(C)]
pub(crate) struct Recovery {
    pub has_lost_period: bool,
    /// The disk was rolled back, and nothing has revealed that yet.
    pub is_rollback_hidden: bool,
    /// A channel that is on no route is unverified.
    pub has_unverified_channel: bool,
    /// The ledger has granted the node to another process, so this one has no lease.
    pub is_superseded: bool,
}

/// The connection of a channel, and the ledger's record of it.
#[derive(Clone, Copy, Debug, Default, NoUninit)]
#[repr(C)]
pub(crate) struct Channel {
    /// Each end can receive the other's proofs and releases.
    pub is_connected: bool,
    pub is_fulfill_in_flight: bool,
    /// The connection, if any, is that of `State::other_process`.
    pub is_with_other_process: bool,
    /// The peer of a node with two processes knows the newer grant.
    pub is_fenced: bool,
    /// Indexed by `PAYER` and `PAYEE`, like `submissions`.
    pub has_submitted: FlagPair,
    pub submissions: Submissions,
    /// The payer has submitted its proof from a stale disk.
    pub has_stale_proof: bool,
    /// For each end, whether its claim may be on its way into a block.
    pub has_queued_claim: FlagPair,
    /// The same for a claim of the lost period.
    pub has_foreign_claim: bool,
    pub is_closed: bool,
    pub has_late_settle: bool,
    pub has_refund: bool,
    /// A lost period has sent or submitted the proof that detaches the HTLC, or an abandoned fork has signed its
    /// removal. Only the properties read it.
    pub is_detachment_lost: bool,
}

pub(crate) const PAYER: usize = 0;
pub(crate) const PAYEE: usize = 1;

#[derive(Clone, Copy, Debug, Default, NoUninit)]
#[repr(C)]
pub(crate) struct Lock {
    pub is_registered: bool,
    pub registration_tick: u8,
}

/// What an endpoint has done, whatever its disk says. Only the properties read it.
#[derive(Clone, Copy, Debug, Default, NoUninit)]
#[repr(C)]
pub(crate) struct History {
    pub has_reported_settled: bool,
    pub has_reported_failed: bool,
    pub has_revealed_preimage: bool,
    pub has_notice_of_cheater: bool,
    /// The node has accepted, fulfilled, settled or failed a payment after a rollback that nothing had revealed yet.
    pub has_acted_in_hidden_rollback: bool,
}

/// A disk or a process of the node that can roll back. The pairs are in the order of that node's hops and endpoints.
#[derive(Clone, Copy, Debug, Default, NoUninit)]
#[repr(C)]
pub(crate) struct NodeImage {
    pub recovery: Recovery,
    pub endpoints: EndpointPair,
    pub payers: PayerPair,
    pub payees: PayeePair,
}

#[derive(Clone, Copy, Debug, Default, NoUninit)]
#[repr(C)]
pub(crate) struct Backup {
    pub is_taken: bool,
    pub has_missed_grant: bool,
    pub image: NodeImage,
}

#[derive(Clone, Copy, Debug, Default, NoUninit)]
#[repr(C)]
pub struct State {
    pub(crate) tick: u8,
    pub(crate) locks: Locks,
    pub(crate) is_payment_started: FlagPair,
    /// The two payments have one `payment_id`.
    pub(crate) has_common_payment_id: bool,
    pub(crate) payers: Payers,
    pub(crate) payees: Payees,
    pub(crate) channels: Channels,
    pub(crate) endpoints: Endpoints,
    pub(crate) histories: Histories,
    /// The application of a swap has cancelled its incoming leg. It does not lose that decision with the node's disk.
    pub(crate) is_swap_cancelled: bool,
    pub(crate) recovery: Recovery,
    pub(crate) backup: Backup,
    pub(crate) restore_count: u8,
    pub(crate) has_superseded_process: bool,
    /// The superseded process, or the owner while the superseded one takes a step.
    pub(crate) other_process: NodeImage,
}

impl Proof {
    pub(crate) fn sequence(self) -> u8 {
        match self {
            Self::Initial => 0,
            Self::Added => 1,
            Self::Settled | Self::Removed | Self::Detached => 2,
        }
    }

    pub(crate) fn has_same_header(self, other: Self) -> bool {
        self.sequence() == other.sequence() && (self == Self::Settled) == (other == Self::Settled)
    }
}

impl Link {
    pub fn is_frozen(&self) -> bool {
        !matches!(self.phase, LinkPhase::Open)
    }

    pub fn to_evidence(self) -> Evidence {
        Evidence { proof: self.proof, release: self.release }
    }
}

impl IncomingHtlc {
    pub fn exists(&self) -> bool {
        !matches!(self.state, IncomingState::None)
    }

    pub fn is_in_channel(&self) -> bool {
        self.exists() && !self.is_detached
    }

    pub fn has_opening(&self) -> bool {
        matches!(self.state, IncomingState::Fulfilled | IncomingState::Lapsed | IncomingState::Paid)
    }

    pub fn is_orphan(&self) -> bool {
        matches!(self.successor, Successor::Unknown | Successor::Deferred) && !self.is_detached
    }

    pub fn is_exposed(&self) -> bool {
        !matches!(self.state, IncomingState::Lapsed | IncomingState::Failed)
    }
}

impl OutgoingHtlc {
    pub fn exists(&self) -> bool {
        !matches!(self.state, OutgoingState::None)
    }

    pub fn is_in_channel(&self) -> bool {
        self.exists() && !self.is_detached
    }

    pub fn is_undecided(&self) -> bool {
        matches!(self.state, OutgoingState::Offered)
    }
}

impl Channel {
    pub fn is_disputed(&self) -> bool {
        self.has_submitted[PAYER] || self.has_submitted[PAYEE]
    }

    pub fn has_connection(&self) -> bool {
        self.is_connected && !self.is_with_other_process
    }
}

impl State {
    pub(crate) fn is_registered_in_time(&self, hop: &Hop) -> bool {
        let lock = &self.locks[hop.lock_index];
        lock.is_registered && lock.registration_tick < hop.deadline
    }

    /// Returns whether the ledger signs an expiry statement for `hop`.
    pub(crate) fn is_expired(&self, hop: &Hop) -> bool {
        self.tick >= hop.statement_tick && !self.is_registered_in_time(hop)
    }
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write(bytes_of(self));
    }
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        bytes_of(self) == bytes_of(other)
    }
}
