//! The stored form of an invoice.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_api::{HoldAction, InvoiceStatus, InvoiceView, Movement};
use sablewire_archive::TimeBounds;
use sablewire_proto::{
    Msat, PaymentHash, Preimage, Tick, Timestamp,
    invoice::{InvoiceTerms, LockRequest},
    lock::{LockKind, PaymentId, Reservation},
};

use super::InvoiceParts;
use crate::{
    accounting::{FeedIndex, HistoryEntry, ResultClass},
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
    Reserved { requested: RequestedLock, reservation: Reservation, state: ReservationState } = 2,
    Deadline(DeadlineTerms) = 3,
}

/// [`LockTerms`] without a reservation. The first two variants have the encoding of the `LockKind` of storage format 4.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum RequestedLock {
    Plain = 0,
    Attempt = 1,
    Deadline(DeadlineTerms) = 3,
}

/// Of an invoice that allows claim deadlines.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct DeadlineTerms {
    pub min_claim_window_ms: u32,
    /// Of the last accepted HTLC, if that has a claim deadline and its hold was not rejected.
    pub payment_id: Option<PaymentId>,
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

    pub fn get_requested_lock(self) -> RequestedLock {
        match self {
            Self::Plain => RequestedLock::Plain,
            Self::Attempt => RequestedLock::Attempt,
            Self::Deadline(terms) => RequestedLock::Deadline(terms),
            Self::Reserved { requested, .. } => requested,
        }
    }

    pub fn get_request(self) -> LockRequest {
        match self.get_requested_lock() {
            RequestedLock::Plain => LockKind::Plain.into(),
            RequestedLock::Attempt => LockKind::Attempt.into(),
            RequestedLock::Deadline(DeadlineTerms { min_claim_window_ms, .. }) => {
                LockRequest { kind: LockKind::Attempt, min_claim_window_ms: Some(min_claim_window_ms) }
            }
        }
    }

    pub fn get_payment_id(self) -> Option<PaymentId> {
        if let RequestedLock::Deadline(terms) = self.get_requested_lock() { terms.payment_id } else { None }
    }

    pub fn set_payment_id(&mut self, payment_id: Option<PaymentId>) {
        if let Self::Deadline(terms) | Self::Reserved { requested: RequestedLock::Deadline(terms), .. } = self {
            terms.payment_id = payment_id;
        }
    }
}

impl From<LockRequest> for LockTerms {
    fn from(request: LockRequest) -> Self {
        match (request.kind, request.min_claim_window_ms) {
            (LockKind::Plain, _) => Self::Plain,
            (LockKind::Attempt, None) => Self::Attempt,
            (LockKind::Attempt, Some(min_claim_window_ms)) => {
                Self::Deadline(DeadlineTerms { min_claim_window_ms, payment_id: None })
            }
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
    /// It is stored in an entry of its own, and is not archived.
    #[borsh(skip)]
    pub parts: Option<Box<InvoiceParts>>,
    #[borsh(skip)]
    pub extension: InvoiceExtension,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct InvoiceExtension {
    pub label: Option<Box<str>>,
    pub settle_index: FeedIndex,
    pub is_keysend: bool,
    /// Of the last accepted or settled payment, unless it equals the invoice's amount.
    pub received_amount: Option<Msat>,
}

impl InvoiceRecord {
    /// Returns whether an HTLC with a plain lock can be on its way at `tick`, for an application to decide. A node that
    /// lost a cancellation of the open invoice would take that HTLC for the accepted leg of a swap.
    pub fn awaits_plain_lock(&self, tick: Tick) -> bool {
        self.hold_action != HoldAction::Settle
            && matches!(self.lock_terms, LockTerms::Reserved { reservation, state, .. }
                if state != ReservationState::Used && tick < reservation.expiry)
    }

    /// Returns 0 for an invoice that allows no claim deadline.
    pub fn get_min_claim_window_ms(&self) -> u64 {
        let window_ms = self.lock_terms.get_request().min_claim_window_ms.map_or(0, u64::from);
        let parts = self.parts.as_ref().filter(|parts| !parts.keys.is_empty());
        parts.map_or(window_ms, |parts| window_ms.min(parts.max_claim_window_ms))
    }

    pub fn is_reservation_cancelled(&self) -> bool {
        matches!(self.lock_terms, LockTerms::Reserved { state: ReservationState::Cancelled, .. })
    }

    /// Returns whether the open invoice has expired at `now`, or the application has cancelled it.
    pub fn is_cancellation_due(&self, now: Timestamp) -> bool {
        self.invoice.expires_at_ms <= now || self.is_reservation_cancelled()
    }

    pub fn set_received_amount(&mut self, amount: Msat) {
        self.extension.received_amount = Some(amount).filter(|amount| *amount != self.invoice.amount_msat);
    }

    pub fn to_movement(&self) -> Movement {
        let reference = self.extension.label.as_deref().map(String::from);
        Movement { payment_hash: Some(self.invoice.payment_hash), reference, ..Movement::default() }
    }

    pub fn to_view(&self) -> InvoiceView {
        InvoiceView {
            index: self.index,
            label: self.extension.label.as_deref().map(String::from),
            settle_index: self.extension.settle_index.get(),
            text: None,
            invoice: self.invoice.clone().into_invoice(self.lock_terms.get_request()),
            status: match self.state {
                InvoiceState::Open => InvoiceStatus::Open,
                // An application pays the other leg of a swap when it sees `Accepted`.
                InvoiceState::Accepted(_) if self.is_reservation_cancelled() => InvoiceStatus::Open,
                InvoiceState::Accepted(_) => InvoiceStatus::Accepted,
                InvoiceState::Settled => InvoiceStatus::Settled,
                InvoiceState::Cancelled => InvoiceStatus::Cancelled,
                InvoiceState::OutcomeUnknown => InvoiceStatus::OutcomeUnknown,
            },
            received_msat: matches!(self.state, InvoiceState::Accepted(_) | InvoiceState::Settled)
                .then(|| self.extension.received_amount.unwrap_or(self.invoice.amount_msat)),
            is_keysend: self.extension.is_keysend,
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
    type Extension = InvoiceExtension;

    fn extension(&self) -> &InvoiceExtension {
        &self.extension
    }

    fn extension_mut(&mut self) -> &mut InvoiceExtension {
        &mut self.extension
    }

    fn feed_index(&self) -> FeedIndex {
        self.extension.settle_index
    }

    fn feed_index_mut(&mut self) -> &mut FeedIndex {
        &mut self.extension.settle_index
    }

    fn index(&self) -> u64 {
        self.index
    }

    fn payment_hash(&self) -> PaymentHash {
        self.invoice.payment_hash
    }

    fn idempotency_key(&self) -> Option<&str> {
        self.extension.label.as_deref()
    }

    fn classify_result(&self) -> Option<ResultClass> {
        let class = if self.state == InvoiceState::Cancelled { ResultClass::Unpaid } else { ResultClass::Paid };
        (self.state.is_final() && !self.is_provisional).then_some(class)
    }

    fn is_outcome_unknown(&self) -> bool {
        self.state == InvoiceState::OutcomeUnknown
    }

    fn get_times(&self) -> TimeBounds {
        TimeBounds { created_at_ms: self.invoice.created_at_ms.0, expires_at_ms: self.invoice.expires_at_ms.0 }
    }

    fn rank_version(&self) -> u8 {
        (self.state == InvoiceState::Settled).into()
    }
}
