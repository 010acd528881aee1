//! The stored form of an invoice.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_api::{HoldAction, InvoiceStatus, InvoiceView};
use sablewire_archive::TimeBounds;
use sablewire_proto::{
    PaymentHash, Preimage, Tick, Timestamp,
    invoice::InvoiceTerms,
    lock::{LockKind, Reservation},
};

use crate::{
    accounting::{HistoryEntry, ResultClass},
    forwarding::HtlcKey,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum InvoiceState {
    Open = 0,
    Accepted(HtlcKey) = 1,
    Settled = 2,
    Cancelled = 3,
    OutcomeUnknown = 4,
}

impl InvoiceState {
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Open | Self::Accepted(_))
    }
}

/// The first two variants have the encoding of the `LockKind` of storage formats 2 and 3.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum LockTerms {
    Plain = 0,
    Attempt = 1,
    Reserved { requested_kind: LockKind, reservation: Reservation, state: ReservationState } = 2,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum ReservationState {
    Unused = 0,
    /// The invoice has accepted an HTLC since the last grant.
    Used = 1,
    /// The application has cancelled the invoice while the reservation was unused.
    Cancelled = 2,
}

impl LockTerms {
    /// Returns tick 0 without a reservation.
    pub fn get_reservation_expiry(self) -> Tick {
        if let Self::Reserved { reservation, .. } = self { reservation.expiry } else { Tick(0) }
    }

    pub fn get_requested_kind(self) -> LockKind {
        match self {
            Self::Plain => LockKind::Plain,
            Self::Attempt => LockKind::Attempt,
            Self::Reserved { requested_kind, .. } => requested_kind,
        }
    }
}

impl From<LockKind> for LockTerms {
    fn from(kind: LockKind) -> Self {
        match kind {
            LockKind::Plain => Self::Plain,
            LockKind::Attempt => Self::Attempt,
        }
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct InvoiceRecord {
    pub index: u64,
    pub invoice: InvoiceTerms,
    pub lock_terms: LockTerms,
    pub preimage: Option<Preimage>,
    pub hold_action: HoldAction,
    pub state: InvoiceState,
    /// The final state is wrong if the disk was rolled back, which a channel can still reveal.
    pub is_provisional: bool,
    pub accepted_at: Option<Timestamp>,
    /// When the state became final, or when the HTLC of an accepted invoice was detached.
    pub resolved_at: Option<Timestamp>,
    /// The accepted HTLC's expiry, and an estimate of the last time at which it can be settled.
    pub deadline: Option<(Tick, Timestamp)>,
}

impl InvoiceRecord {
    /// Returns whether an HTLC with a plain lock can be on its way at `tick`, for an application to decide. A node that
    /// lost a cancellation of the open invoice would take that HTLC for the accepted leg of a swap.
    pub fn awaits_plain_lock(&self, tick: Tick) -> bool {
        self.hold_action != HoldAction::Settle
            && matches!(self.lock_terms, LockTerms::Reserved { reservation, state, .. }
                if state != ReservationState::Used && tick < reservation.expiry)
    }

    pub fn is_reservation_cancelled(&self) -> bool {
        matches!(self.lock_terms, LockTerms::Reserved { state: ReservationState::Cancelled, .. })
    }

    /// Returns whether the open invoice has expired at `now`, or the application has cancelled it.
    pub fn is_cancellation_due(&self, now: Timestamp) -> bool {
        self.invoice.expires_at_ms <= now || self.is_reservation_cancelled()
    }

    pub fn to_view(&self) -> InvoiceView {
        InvoiceView {
            index: self.index,
            invoice: self.invoice.clone().into_invoice(self.lock_terms.get_requested_kind()),
            status: match self.state {
                InvoiceState::Open => InvoiceStatus::Open,
                // An application pays the other leg of a swap when it sees `Accepted`.
                InvoiceState::Accepted(_) if self.is_reservation_cancelled() => InvoiceStatus::Open,
                InvoiceState::Accepted(_) => InvoiceStatus::Accepted,
                InvoiceState::Settled => InvoiceStatus::Settled,
                InvoiceState::Cancelled => InvoiceStatus::Cancelled,
                InvoiceState::OutcomeUnknown => InvoiceStatus::OutcomeUnknown,
            },
            accepted_at_ms: self.accepted_at,
            resolved_at_ms: self.resolved_at.filter(|_| self.state.is_final()),
            detached_at_ms: self.resolved_at.filter(|_| !self.state.is_final()),
            htlc_expiry_tick: self.deadline.map(|(expiry, _)| expiry),
            hold_deadline_ms: self.deadline.map(|(_, time)| time),
        }
    }
}

impl HistoryEntry for InvoiceRecord {
    const NAME: &str = "invoices";
    const IS_REVISABLE: bool = true;

    fn index(&self) -> u64 {
        self.index
    }

    fn payment_hash(&self) -> PaymentHash {
        self.invoice.payment_hash
    }

    fn idempotency_key(&self) -> Option<&str> {
        None
    }

    fn classify_result(&self) -> Option<ResultClass> {
        let class = if self.state == InvoiceState::Cancelled { ResultClass::Unpaid } else { ResultClass::Paid };
        (self.state.is_final() && !self.is_provisional).then_some(class)
    }

    fn get_times(&self) -> TimeBounds {
        TimeBounds { created_at_ms: self.invoice.created_at_ms.0, expires_at_ms: self.invoice.expires_at_ms.0 }
    }

    fn rank_version(&self) -> u8 {
        (self.state == InvoiceState::Settled).into()
    }
}
