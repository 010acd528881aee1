//! Creates the invoice of a payment that has none, when its first HTLC arrives. See journal/keysend.md.

use sablewire_proto::{
    invoice::{derive_keysend_preimage, set_repeat_flag},
    lock::LockKind,
    onion::{FailureCode, HopPayload},
    proof::Htlc,
};

use super::{InvoiceRecord, is_intact};
use crate::Switch;

impl Switch {
    /// Returns `None` unless `htlc`, for whose hash the node has no invoice, is a keysend. The lost period may have answered one
    /// that `is_retransmitted`, so its sender must make another attempt.
    pub(super) fn create_keysend_invoice(
        &mut self,
        htlc: &Htlc,
        payload: HopPayload,
        is_retransmitted: bool,
    ) -> Option<Result<InvoiceRecord, FailureCode>> {
        let (HopPayload::Receive { amount, .. } | HopPayload::ReceiveByDeadline { amount, .. }) = payload else {
            return None;
        };
        let (payment_hash, payment_secret) = payload.find_invoice()?;
        let preimage = derive_keysend_preimage(&self.context.node_id, &payment_secret);
        let is_keysend = preimage.compute_hash() == payment_hash
            && htlc.lock.hash.kind() == LockKind::Attempt
            && is_intact(htlc, payload, LockKind::Attempt);
        is_keysend.then(|| match is_retransmitted {
            true => Err(FailureCode::NodeUnavailable),
            // Both ends have lost data, so neither can tell whether it was paid.
            false if payment_secret == set_repeat_flag(payment_secret, true) && self.may_have_lost_keysends() => {
                Err(FailureCode::InvoiceOutcomeUnknown)
            }
            false => self.state.invoices.insert_keysend_invoice(&mut self.context, amount, preimage, payment_secret),
        })
    }
}
