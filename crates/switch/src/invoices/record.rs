//! The stored form of an invoice.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_api::{HoldAction, InvoiceStatus, InvoiceView};
use sablewire_proto::{PaymentHash, Preimage, Tick, Timestamp, invoice::Invoice, lock::LockKind};

use crate::{circuit::HtlcKey, history::HistoryEntry};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum InvoiceState {
    Open,
    Accepted(HtlcKey),
    Settled,
    Cancelled,
    OutcomeUnknown,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct InvoiceRecord {
    pub index: u64,
    /// Its encoding omits its `lock_kind`.
    pub invoice: Invoice,
    pub lock_kind: LockKind,
    pub preimage: Option<Preimage>,
    pub hold_action: HoldAction,
    pub state: InvoiceState,
    /// The invoice was cancelled while a rollback of the disk could still hide a payment of it.
    pub is_presumed_unpaid: bool,
    pub accepted_at: Option<Timestamp>,
    pub resolved_at: Option<Timestamp>,
    /// The accepted HTLC's expiry, and an estimate of the last time at which it can be settled.
    pub deadline: Option<(Tick, Timestamp)>,
}

impl InvoiceRecord {
    pub fn to_view(&self) -> InvoiceView {
        InvoiceView {
            index: self.index,
            invoice: Invoice { lock_kind: self.lock_kind, ..self.invoice.clone() },
            status: match self.state {
                InvoiceState::Open => InvoiceStatus::Open,
                InvoiceState::Accepted(_) => InvoiceStatus::Accepted,
                InvoiceState::Settled => InvoiceStatus::Settled,
                InvoiceState::Cancelled => InvoiceStatus::Cancelled,
                InvoiceState::OutcomeUnknown => InvoiceStatus::OutcomeUnknown,
            },
            accepted_at_ms: self.accepted_at,
            resolved_at_ms: self.resolved_at,
            htlc_expiry_tick: self.deadline.map(|(expiry, _)| expiry),
            hold_deadline_ms: self.deadline.map(|(_, time)| time),
        }
    }
}

impl HistoryEntry for InvoiceRecord {
    fn index(&self) -> u64 {
        self.index
    }

    fn payment_hash(&self) -> PaymentHash {
        self.invoice.payment_hash
    }
}
