//! The receiver's rules for a lock with a claim deadline, which leaves it only seconds to register against a cheating payer.

use sablewire_api::CommandError;
use sablewire_proto::{
    Msat, Scid,
    lock::PaymentId,
    onion::FailureCode,
    proof::{HashLock, Htlc},
};

use crate::{
    Switch,
    receiving::{InvoiceRecord, InvoiceState},
    resolution::{estimate_ledger_delay_ms, is_deadline_out_of_range},
};

/// The revealed and unpaid HTLCs with a deadline from one peer are at most this part of its channels' capacity, or a single HTLC.
/// The parts of one payment can come on top.
const MAX_EXPOSURE_PERCENT: u64 = 25;
/// Outlasts the interval at which a reveal is tried again.
const REVEAL_BLOCK_MS: u64 = 200;

impl Switch {
    /// Returns whether `htlc` is the next attempt of the payment that the invoice `record` has accepted.
    ///
    /// Its sender has then given up the accepted HTLC, and will never settle that. The lost period of a restored invoice
    /// may have accepted another retry.
    pub(super) fn is_retry(&self, record: &InvoiceRecord, htlc: &Htlc, payment_id: Option<PaymentId>) -> bool {
        let InvoiceState::Accepted(key) = record.state else { return false };
        payment_id.is_some()
            && payment_id == record.lock_terms.get_payment_id()
            && !self.is_invoice_restored(record.index)
            && self
                .state
                .circuits
                .get_incoming(key)
                .is_some_and(|accepted| accepted.htlc.lock.deadline() < htlc.lock.deadline())
    }

    /// Checks that this node could register the opening of `htlc`, of the channel `scid`, if that has a claim deadline.
    pub(super) fn check_deadline(
        &self,
        record: &InvoiceRecord,
        scid: Scid,
        htlc: &Htlc,
        is_deadline_expiry: bool,
    ) -> Result<(), FailureCode> {
        if htlc.lock.hash.claim_deadline().is_none() {
            return Ok(());
        }
        if record.lock_terms.get_request().min_claim_window_ms.is_none()
            || (!self.ledger.is_answering() && !is_deadline_expiry)
            || (!htlc.lock.hash.is_part() && self.exceeds_exposure_limit(scid, htlc.amount))
            || self.has_blocked_reveal(scid)
        {
            return Err(FailureCode::DeadlineRefused);
        }
        // A payment over one route has no deadline if the window outlasts its expiry. Parts cannot do without one.
        let window_ms = record.lock_terms.get_request().min_claim_window_ms.filter(|_| !htlc.lock.hash.is_part());
        let required_ms = record.invoice.hold_ms.saturating_add(window_ms.map_or(0, u64::from));
        if is_deadline_out_of_range(&self.context, htlc.lock, required_ms) {
            Err(FailureCode::DeadlineTooSoon)
        } else if is_deadline_out_of_range(
            &self.context,
            htlc.lock,
            required_ms + estimate_ledger_delay_ms(&self.context),
        ) {
            Err(FailureCode::DeadlineRefused)
        } else {
            Ok(())
        }
    }

    /// Returns how long before the claim margin this node stops revealing, and registers, an opening of the invoice `index`.
    pub(crate) fn compute_claim_window_ms(&self, index: u64) -> u64 {
        let window_ms = self.state.invoices.history().get(index).map_or(0, InvoiceRecord::get_min_claim_window_ms);
        window_ms + estimate_ledger_delay_ms(&self.context)
    }

    /// Checks that an opening of the invoice `index` for `lock`, which has a claim deadline, could still be registered.
    pub(super) fn check_claim_window(&self, index: u64, lock: HashLock) -> Result<(), CommandError> {
        let is_deadline_expiry =
            lock.hash.is_part() && self.state.invoices.get_parts(index).is_some_and(|parts| parts.is_deadline_expiry);
        // The estimate overtakes a paused ledger, so neither refusal is final.
        if !self.ledger.is_answering() && !is_deadline_expiry {
            Err(CommandError::Unavailable("the ledger is unreachable".into()))
        } else if is_deadline_out_of_range(&self.context, lock, self.compute_claim_window_ms(index)) {
            Err(CommandError::Unavailable(format!("the claim deadline at tick {} is too soon", lock.deadline())))
        } else {
            Ok(())
        }
    }

    /// Checks that the opening of an HTLC with a deadline, of `amount` on the channel `scid`, may be revealed beside the unpaid
    /// ones. While it waits for those, its peer's further deadlines are refused, so that they cannot keep it waiting.
    pub(super) fn check_exposure(&mut self, scid: Scid, amount: Msat) -> Result<(), CommandError> {
        if !self.exceeds_exposure_limit(scid, amount) {
            return Ok(());
        }
        let (now, blocks) = (self.context.now(), &mut self.state.invoices.reveal_blocks);
        blocks.retain(|_, end| now < *end);
        blocks.insert(self.state.links.get(scid).peer(), now.add_ms(REVEAL_BLOCK_MS));
        Err(CommandError::Unavailable(format!("channel {scid} has too many unpaid HTLCs")))
    }

    fn has_blocked_reveal(&self, scid: Scid) -> bool {
        let end = self.state.invoices.reveal_blocks.get(&self.state.links.get(scid).peer());
        end.is_some_and(|end| self.context.now() < *end)
    }

    pub(super) fn exceeds_exposure_limit(&self, scid: Scid, amount: Msat) -> bool {
        let (links, circuits) = (&self.state.links, &self.state.circuits);
        let scids = links.list_peer_scids(&links.get(scid).peer());
        let exposure: Msat = scids.iter().map(|scid| circuits.get_counters(*scid).urgent_receipts.amount).sum();
        let open_links = scids.iter().map(|scid| links.get(*scid)).filter(|link| !link.is_closed());
        let capacity: Msat = open_links.map(|link| link.channel().capacity()).sum();
        exposure > Msat::ZERO && (exposure + amount).0 > capacity.0 / 100 * MAX_EXPOSURE_PERCENT
    }
}
