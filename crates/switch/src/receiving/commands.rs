//! The application's commands for invoices.

use sablewire_api::{CommandError, HoldAction, InvoiceRequest, InvoiceView};
use sablewire_proto::{PaymentHash, Preimage};

use crate::{Switch, forwarding::IncomingHtlc, receiving::InvoiceState};

impl Switch {
    /// Creates an invoice. `Invoice::encode` turns the view's `invoice` into the text for the payer.
    pub fn create_invoice(&mut self, request: InvoiceRequest) -> Result<InvoiceView, CommandError> {
        Ok(self.create_invoices(vec![request]).map_err(|(_, error)| error)?.remove(0))
    }

    /// Creates all invoices or none. The error has the index of the first refused request.
    pub fn create_invoices(
        &mut self,
        requests: Vec<InvoiceRequest>,
    ) -> Result<Vec<InvoiceView>, (usize, CommandError)> {
        let tick_ms = self.state.tick_ms();
        self.state.invoices.create_invoices(&mut self.context, requests, tick_ms)
    }

    /// Ends the hold of an accepted invoice. `preimage` is required if the invoice was created from a hash.
    pub fn settle_invoice(
        &mut self,
        payment_hash: &PaymentHash,
        preimage: Option<Preimage>,
    ) -> Result<InvoiceView, CommandError> {
        let record = self.state.invoices.find_record(payment_hash)?;
        let Some(preimage) = preimage.or(record.preimage).filter(|preimage| preimage.compute_hash() == *payment_hash)
        else {
            return Err(CommandError::InvalidArgument(format!("preimage is missing or does not match {payment_hash}")));
        };
        let view = record.to_view();
        // An invoice that settles by itself has paid for nothing, and its cancellation has not waited for an HTLC.
        let is_unknown = record.state == InvoiceState::OutcomeUnknown && record.hold_action != HoldAction::Settle;
        let restored_keys = if is_unknown { self.adopt_swap_legs(&view) } else { Vec::new() };
        match record.state {
            InvoiceState::Accepted(key) => self.reveal_preimage(key, preimage)?,
            InvoiceState::Settled => {}
            _ if !restored_keys.is_empty() => {
                let results: Vec<_> =
                    restored_keys.into_iter().map(|key| self.reveal_preimage(key, preimage)).collect();
                results.into_iter().reduce(Result::or).expect("restored_keys is not empty")?
            }
            _ if is_unknown
                && record.preimage.is_none()
                && record.accepted_at.is_none()
                && self.state.recovery.is_stale() =>
            {
                return Err(CommandError::Unavailable(format!(
                    "a channel that has not been rebuilt since the restore may hold the HTLC of invoice {payment_hash}"
                )));
            }
            _ => {
                return Err(CommandError::Conflict(format!(
                    "invoice {payment_hash} is {:?}, not Accepted",
                    view.status
                )));
            }
        }
        Ok(view)
    }

    /// Cancels an invoice whose preimage has not been revealed, and fails its HTLC. An accepted one becomes `Cancelled`
    /// once its payer has removed the HTLC or the HTLC has expired, because until then a backup could still settle it.
    pub fn cancel_invoice(&mut self, payment_hash: &PaymentHash) -> Result<InvoiceView, CommandError> {
        let record = self.state.invoices.find_record(payment_hash)?;
        match record.state {
            InvoiceState::Open if record.is_reservation_cancelled() => {}
            InvoiceState::Open if !self.context.has_lease() => {
                self.request_heartbeat();
                return Err(CommandError::Unavailable(
                    "the ledger has not confirmed that only this process runs the node".into(),
                ));
            }
            InvoiceState::Open => self.state.invoices.cancel_open_invoice(&mut self.context, record.index),
            InvoiceState::Accepted(key)
                if self.state.circuits.get_incoming(key).and_then(IncomingHtlc::opening).is_none() =>
            {
                self.reject_hold(key)
            }
            InvoiceState::Cancelled => {}
            InvoiceState::Accepted(_) | InvoiceState::Settled => {
                return Err(CommandError::Conflict(format!("invoice {payment_hash} is already fulfilled")));
            }
            InvoiceState::OutcomeUnknown => {
                return Err(CommandError::Conflict(format!(
                    "invoice {payment_hash} may have been paid before a data loss"
                )));
            }
        }
        Ok(self.state.invoices.find_record(payment_hash)?.to_view())
    }
}
