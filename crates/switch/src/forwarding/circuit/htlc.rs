//! The records of incoming and outgoing HTLCs. docs/protocol.md has their state diagrams.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_admission::Grant;
use sablewire_api::ForwardEvent;
use sablewire_proto::{
    AttemptSecret, CircuitTag, HtlcId, Msat, Scid, Tick, Timestamp,
    ledger::Registration,
    lock::{LockKind, Opening},
    onion::{FailureCode, FailurePacket, HopSecret, OnionPacket},
    proof::{ExpiryStatement, HashLock, Htlc, Signed},
    wire::{AddRouting, RouteQueue},
};

use crate::{
    policy::Voucher,
    runtime::{NodeTime, Sequence},
};

/// The least ticks from now to an expiry, which leave the payee time to register.
pub(crate) const MIN_EXPIRY_TICKS: u64 = 3;

/// Identifies an HTLC among the incoming ones, or among the outgoing ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct HtlcKey {
    pub scid: Scid,
    pub id: HtlcId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum HtlcRef {
    Incoming(HtlcKey),
    Outgoing(HtlcKey),
}

/// An outgoing HTLC before admission.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Offer {
    pub scid: Scid,
    pub amount: Msat,
    pub lock: HashLock,
    pub upfront_fee: Msat,
    pub routing: AddRouting,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Placement {
    InChannel = 0,
    /// The HTLC has left its channel unpaid. A late settle on the ledger can still pay it.
    Detached = 1,
}

/// What the node has done at the registry, or learned from it, since its start.
#[derive(Clone, Debug, Default)]
pub(crate) enum RegistryProgress {
    #[default]
    Idle,
    ClaimDue(NodeTime),
    Claimed,
    Owed(Registration),
    Expired(Arc<Signed<ExpiryStatement>>),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum IncomingState {
    Pending = 0,
    /// Fails with this code, unless the registry shows that the node claimed the HTLC in a lost period.
    Rejected(FailureCode) = 1,
    Fulfilled(Opening) = 2,
    /// Fulfilled, but expired or released. Only the payer's settle can still pay it.
    Lapsed(Opening) = 3,
    /// Booked, because it is settled or owed.
    Paid(Opening) = 4,
    Failed(FailurePacket) = 5,
}

/// What an incoming HTLC pays for.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Successor {
    None = 0,
    Forward(HtlcKey) = 1,
    /// The outgoing HTLC was owed, and was paid first.
    Prepaid {
        scid: Scid,
        amount: Msat,
    } = 2,
    Invoice {
        index: u64,
        attempt_secret: Option<AttemptSecret>,
    } = 3,
    /// The HTLC is an *orphan*: a lost period may have forwarded it. `offer` is sent if its channel shows no loss.
    Unknown {
        offer: Option<Box<Offer>>,
    } = 4,
    /// The HTLC funds a late settle, which is booked when the ledger lists it.
    Carrier = 5,
}

/// Why a lost period keeps an incoming HTLC from being released although no outgoing HTLC has its lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum ReleaseDelay {
    None = 0,
    /// It may be the leg of a swap whose other leg is paid, and is held until its expiry.
    SwapLeg = 1,
    /// A successor that no proof shows may be claimed before this tick.
    Until(Tick) = 2,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct IncomingHtlc {
    pub htlc: Htlc,
    pub state: IncomingState,
    pub successor: Successor,
    pub placement: Placement,
    pub secret: Option<HopSecret>,
    pub received_at: Timestamp,
    /// The part of the upfront fee that this node keeps. `None` once it is booked, or if the add was lost.
    pub unbooked_fee: Option<Msat>,
    pub is_endorsed: bool,
    /// Kept for the payer.
    pub tag: CircuitTag,
    pub release_delay: ReleaseDelay,
    /// The booked failure, which a settle supersedes. It is stored in an entry of its own.
    #[borsh(skip)]
    pub failed_event: Option<Box<ForwardEvent>>,
    /// The voucher that the onion names. Its amount is 0 until the forward looks it up.
    #[borsh(skip)]
    pub voucher: Option<Box<Voucher>>,
    /// The record that holds the add. A fulfill acknowledges it, and so must not precede it.
    #[borsh(skip)]
    pub add_sequence: Sequence,
    /// The HTLC is an unanswered or failed hold of a restored invoice, and was detached on a verified channel. No lost period
    /// has therefore seen it end.
    #[borsh(skip)]
    pub is_detached_after_rebuild: bool,
    #[borsh(skip)]
    pub registry: RegistryProgress,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum OutgoingState {
    /// The only state that holds a slot.
    Offered = 0,
    /// Fulfilled or registered, and not decided yet.
    Answered = 1,
    /// Released, with the payee's failure until that is passed on, or expired.
    Failed(#[borsh(skip)] Option<FailurePacket>) = 2,
    /// This node has decided to pay.
    Settling(Opening) = 3,
}

/// What pays for an outgoing HTLC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Source {
    Forward(HtlcKey) = 0,
    Payment {
        index: u64,
    } = 1,
    /// The incoming HTLC or the attempt has ended.
    None = 2,
    /// The HTLC is an *orphan*: it was restored from the peer or the ledger.
    Unknown = 3,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct OutgoingHtlc {
    pub htlc: Htlc,
    pub state: OutgoingState,
    pub source: Source,
    pub placement: Placement,
    /// `None` for an orphan or a carrier.
    pub grant: Option<Grant>,
    pub added_at: NodeTime,
    pub fulfilled_at: Option<NodeTime>,
    pub tag: CircuitTag,
    /// Of a plain lock, for a payee that loses its disk. It is stored in an entry of its own.
    #[borsh(skip)]
    pub onion: Option<OnionPacket>,
    #[borsh(skip)]
    pub is_added_since_start: bool,
    /// The process may have resumed from a memory snapshot while the HTLC was undecided.
    #[borsh(skip)]
    pub may_have_lost_fulfill: bool,
    /// What the fulfill has shown.
    #[borsh(skip)]
    pub queue: Option<RouteQueue>,
    #[borsh(skip)]
    pub registry: RegistryProgress,
}

impl HtlcKey {
    pub const MIN: Self = Self { scid: Scid(0), id: HtlcId(0) };
}

impl RegistryProgress {
    /// Returns the opening if the HTLC is owed.
    pub fn opening(&self) -> Option<Opening> {
        if let Self::Owed(registration) = self { Some(registration.opening) } else { None }
    }
}

impl IncomingHtlc {
    pub fn new(htlc: Htlc, successor: Successor, received_at: Timestamp) -> Self {
        Self {
            htlc,
            state: IncomingState::Pending,
            successor,
            placement: Placement::InChannel,
            secret: None,
            received_at,
            unbooked_fee: None,
            is_endorsed: false,
            tag: CircuitTag::EMPTY,
            release_delay: ReleaseDelay::None,
            failed_event: None,
            voucher: None,
            add_sequence: Sequence::default(),
            is_detached_after_rebuild: false,
            registry: RegistryProgress::Idle,
        }
    }

    pub fn get_voucher_amount(&self) -> Msat {
        self.voucher.as_ref().map_or(Msat::ZERO, |voucher| voucher.amount)
    }

    /// The node has neither fulfilled nor failed the HTLC.
    pub fn is_unanswered(&self) -> bool {
        matches!(self.state, IncomingState::Pending | IncomingState::Rejected(_))
    }

    /// Records that a lost period may have accepted the HTLC for an invoice.
    pub fn delay_release_if_plain(&mut self) {
        if self.htlc.lock.hash.kind() == LockKind::Plain {
            self.release_delay = ReleaseDelay::SwapLeg;
        }
    }

    pub fn is_paid(&self) -> bool {
        matches!(self.state, IncomingState::Paid(_))
    }

    /// The node can claim the HTLC, and may have given value for it. An application does so for an accepted swap.
    pub fn is_exposed(&self) -> bool {
        !matches!(self.state, IncomingState::Lapsed(_) | IncomingState::Failed(_))
    }

    pub fn opening(&self) -> Option<Opening> {
        match self.state {
            IncomingState::Fulfilled(opening) | IncomingState::Lapsed(opening) | IncomingState::Paid(opening) => {
                Some(opening)
            }
            IncomingState::Pending | IncomingState::Rejected(_) | IncomingState::Failed(_) => None,
        }
    }
}

impl OutgoingHtlc {
    pub fn new(htlc: Htlc, source: Source, grant: Option<Grant>, added_at: NodeTime) -> Self {
        Self {
            htlc,
            state: OutgoingState::Offered,
            source,
            placement: Placement::InChannel,
            is_added_since_start: grant.is_some(),
            may_have_lost_fulfill: false,
            grant,
            added_at,
            fulfilled_at: None,
            queue: None,
            onion: None,
            tag: CircuitTag::EMPTY,
            registry: RegistryProgress::Idle,
        }
    }

    pub fn holds_slot(&self) -> bool {
        matches!(self.state, OutgoingState::Offered)
    }

    /// Returns `onion` until the payee has answered.
    pub fn get_retained_onion(&self) -> Option<OnionPacket> {
        self.onion.as_ref().filter(|_| self.holds_slot()).cloned()
    }

    /// The payee may still claim the HTLC, and this node has not decided to pay it.
    pub fn is_undecided(&self) -> bool {
        matches!(self.state, OutgoingState::Offered | OutgoingState::Answered)
    }

    /// The HTLC is an own payment whose plain lock this node is registering. That can pay the incoming leg of a swap, so
    /// the registry alone decides the HTLC, even if it is released or detached.
    pub fn awaits_registration(&self) -> bool {
        matches!(self.source, Source::Payment { .. })
            && self.fulfilled_at.is_some()
            && self.htlc.lock.hash.kind() == LockKind::Plain
    }

    /// The opening may have travelled upstream. A fulfill is relayed without a write, so a restart can forget one.
    pub fn may_be_relayed(&self) -> bool {
        self.fulfilled_at.is_some() || self.may_predate_rollback()
    }

    /// A rollback that nothing has revealed may hide what this node did after the add.
    pub fn may_predate_rollback(&self) -> bool {
        !self.is_added_since_start || self.may_have_lost_fulfill
    }

    /// The source of this failed forward can still be paid. Anybody who knows the preimage can register a plain lock, which
    /// charges a payer that lacks the release.
    pub fn may_be_paid_upstream(&self) -> bool {
        self.may_be_relayed() || self.htlc.lock.hash.kind() == LockKind::Plain
    }
}
