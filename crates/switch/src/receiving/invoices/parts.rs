//! What an invoice stores about a payment in parts.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::Msat;

use super::{InvoiceRegistry, InvoiceState};
use crate::{forwarding::HtlcKey, recovery::LostPeriod, runtime::Context};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct InvoiceParts {
    /// The invoice is settled once `paid_amount` has reached it.
    pub total: Msat,
    pub paid_amount: Msat,
    /// Bounds the invoice's claim window, for which the deadline of the accepted set may have no room.
    pub max_claim_window_ms: u64,
    /// The accepted set stands in for an HTLC without a claim deadline, and is revealed to while the ledger is away.
    pub is_deadline_expiry: bool,
    /// The parts of the accepted set that still have a record. The invoice's state names one of them.
    pub keys: Vec<HtlcKey>,
}

impl InvoiceRegistry {
    pub fn get_parts(&self, index: u64) -> Option<&InvoiceParts> {
        self.history.get(index)?.parts.as_deref()
    }

    pub fn restore_parts(&mut self, index: u64, parts: InvoiceParts) {
        if let Some(record) = self.history.get_mut(index) {
            record.parts = Some(Box::new(parts));
        }
    }

    /// Precedes `accept_htlc` for the last of `parts`. It keeps the invoice's `paid_amount`.
    pub fn record_accepted_parts(&mut self, index: u64, parts: InvoiceParts) {
        let paid_amount = self.get_parts(index).map_or(Msat::ZERO, |parts| parts.paid_amount);
        self.restore_parts(index, InvoiceParts { paid_amount, ..parts });
    }

    /// Records that a part has paid `amount` for the invoice `index`. Returns false if that was settled already.
    pub fn credit_part(&mut self, context: &mut Context, lost_period: LostPeriod, index: u64, amount: Msat) -> bool {
        self.history.load_entry(index);
        let Some(record) = self.history.get_mut(index).filter(|record| record.state != InvoiceState::Settled) else {
            return false;
        };
        let (state, is_provisional, total) = (record.state, record.is_provisional, record.invoice.amount_msat);
        // No part shows that it is the last one for an invoice without an amount.
        let total = if total == Msat::ZERO { Msat(u64::MAX) } else { total };
        let parts = record.parts.get_or_insert_with(|| Box::new(InvoiceParts { total, ..InvoiceParts::default() }));
        parts.paid_amount = parts.paid_amount.saturating_add(amount);
        if parts.paid_amount < parts.total {
            if matches!(state, InvoiceState::Open | InvoiceState::Cancelled) {
                self.set_state(context, index, InvoiceState::OutcomeUnknown);
            }
            return true;
        }
        let paid_amount = parts.paid_amount;
        let is_payable = self.settle_invoice(context, lost_period, index, paid_amount);
        // An earlier part was paid by a registration that a lost period may have voided.
        if is_provisional && state != InvoiceState::Cancelled {
            self.mark_provisional(index);
        }
        is_payable
    }

    /// Forgets the part `key` of the accepted invoice `index`. Returns whether another part keeps the invoice accepted.
    pub fn remove_part(&mut self, index: u64, key: HtlcKey) -> bool {
        let Some(record) = self.history.get_mut(index) else { return false };
        let Some(parts) = &mut record.parts else { return false };
        parts.keys.retain(|other| *other != key);
        parts.keys.last().inspect(|other| record.state = InvoiceState::Accepted(**other)).is_some()
    }
}
